# The explorer showed the previous answer under a changed question

**Found by** a tester of the pages, in Chromium. It did so for as long as the node was paused.

**Cause.** A query kept its data when its input changed.

**Fix.** A query reports such data as outdated, and lists and limits show that they are loading.

**Cost.** None.

**Test.** `web/tests/explorer-filters.test.ts`, "a changed limit or filter is not shown with the previous answer".
