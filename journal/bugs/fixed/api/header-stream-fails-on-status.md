# The Rust client's stream of headers failed after 5 idle seconds

**Found by** a tester of the clients, by reading.

**Symptom.** `lag` reconnected during a halt, so it could time the next block late.

**Cause.** Every event but `block` counted as an error.

**Fix.** It skips `status` events.

**Cost.** None known.

**Test.** `header_stream_continues_after_a_status_event`.
