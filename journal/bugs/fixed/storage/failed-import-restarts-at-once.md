# A writer whose import kept failing restarted every 23 s

**Found by** a tester of storage.

**Symptom.** One flipped bit in a pack that it needed reset its counters without end.

**Cause.** The decision to restart reads only headers, and did not know that the last restart had failed.

**Fix.** Each restart after which no peer supplies a block quadruples the wait, up to about six minutes. It does not
stop, because the archive can be repaired.

**Cost.** A writer can notice the repair that much later.

**Test.** `archive::restart::tests::restarts_back_off_until_peers_supply_a_block`.
