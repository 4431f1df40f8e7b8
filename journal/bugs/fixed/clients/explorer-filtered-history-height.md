# A filtered history in the explorer did not say that it ends at a height

**Found by** a tester of the pages, in Chromium. "None." stayed after a matching call.

**Cause.** A filtered search is not repeated, because it is expensive.

**Fix.** The list names its height.

**Cost.** None.

**Test.** `web/tests/explorer-filters.test.ts`, "a filtered history names the height that it covers".
