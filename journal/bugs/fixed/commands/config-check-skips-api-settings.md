# `config check` accepted API settings with which the node does not start

**Found by** a tester of access rules.

**Cause.** `api.cors_origins` was first parsed by the server, and `api.admin_address` was not compared with the
other listeners.

**Fix.** The check covers both.

**Cost.** None.

**Test.** Two cases of `unsafe_installations_are_refused`.
