# Commands accepted a refusal from a state older than one that they had read

**Found by** a tester of the clients.

**Symptom.** Behind a proxy with one follower cut off, 6 to 8 of 18 calls of a new account ended with
`unknown_account`, right after their simulation had passed.

**Cause.** The Rust client sent no `Meterchain-Min-Height` with a submission.

**Fix.** `submit_until_final` sends it. The resulting `not_ready` precedes admission, so it does not make the
outcome unknown. Comparing the response's height instead would not work with nodes of 0.3.0, whose header can be too
high. `bench` still sends none.

**Cost.** A submission can wait up to 1 s at a node that is behind.

**Test.** `submission::state_older_than_an_earlier_read_refuses_nothing` in `crates/client`.
