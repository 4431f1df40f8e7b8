# A wrong clock or a replaced S3 key made the archive unavailable

**Found by** a tester of the operator's tools. The server answered 403 until the clock was set or the node
restarted.

**Cause.** Requests were signed with the local time, and with the key that was read at the start.

**Fix.** After a refusal the node reads the key again and adopts the time of the response. It repeats the
request if either has changed.

**Cost.** None.

**Test.** `s3_requests_are_signed_with_the_time_of_a_server_that_refuses_them`,
`a_replaced_s3_key_is_used_without_a_restart`.
