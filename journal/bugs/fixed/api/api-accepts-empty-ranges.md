# The API gave empty totals for a range that was inverted or started in the future

**Found by** a tester of history and exports.

**Cause.** Only the end of a range of totals was checked.

**Fix.** An inverted range is `malformed`. A start more than a minute after the final block gives a retryable
`not_found`.

**Cost.** None.

**Test.** `inverted_and_future_ranges_are_refused`.
