# The explorer misread five kinds of filter

**Found by** a tester of the pages, in Chromium. It showed "None." or other rows.

**Cause.** It stripped a string key's bracket, let Action override Contract, kept `0x`, and accepted February 30 and a
reversed range.

**Fix.** It reads the bracket and `0x`, and refuses the others.

**Cost.** None.

**Test.** `web/tests/explorer-filters.test.ts` and `web/tests/key-prefix.test.ts`.
