# The marketplace's feed omitted events after a short page

**Found by** a review of the example. Given an empty first page with a `next_cursor`, it showed no past events.

**Cause.** It took the first page for the whole history.

**Fix.** It follows `next_cursor` until it has 50 transactions, at the cost of one request for each page.

**Test.** `web/tests/market.test.ts`, "the feed continues after an empty page of the history".
