# One failed lookup withheld the results of a connection's other transactions

**Found by** a tester who checked recorded requests against the promises, during an outage of the archive.

**Cause.** Up to 1,000 ids were one job with one result, which was repeated for ever from its first id.

**Fix.** Each id has its own outcome, and a failure is `unknown` with a retryable error. Every id is searched on
the local disk first, and only the rest goes to a separate queue for the archive. Once the failures of an
archive job have taken 1 s, its other ids get the same error.

**Cost.** A client must ask again after such an error.

**Test.** `failed_lookup_withholds_no_other_result`.
