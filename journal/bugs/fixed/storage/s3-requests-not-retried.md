# Occasional S3 errors kept every large snapshot out of the archive

**Found by** a tester of external failures. With one error in 100 requests, 0 of 6 snapshots completed.

**Cause.** No request was repeated.

**Fix.** A request gets five attempts after a temporary status or a broken connection, and a snapshot's upload
after any error.

**Cost.** A failing request takes up to 1.75 seconds longer.

**Test.** `transient_s3_errors_are_retried`, `a_refused_s3_request_is_not_retried`.
