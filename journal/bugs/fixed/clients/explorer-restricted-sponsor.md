# The explorer showed a banned or paused sponsor's allowance as available

**Found by** a tester of the pages, in Chromium. The node refused those calls.

**Cause.** Only the player's ban was checked.

**Fix.** The sponsor's ban and the contract's pause are shown.

**Cost.** One more request for each sponsor.

**Test.** `web/tests/explorer-filters.test.ts`, "a sponsor's window is not shown as available".
