# An entry of `api.cors_origins` with its default port matched no browser

**Found by** a tester of access rules.

**Cause.** Browsers omit `:443` and `:80`, and the node kept them.

**Fix.** The node removes them too.

**Cost.** None.

**Test.** `only_configured_origins_are_allowed`.
