# A snapshot that was staged but never installed kept every later state file

**Found by:** a tester of storage.

**How it showed:** After a killed `snapshot import`, `state/` had 256 MiB where a peer had 14 MiB.

**Cause:** Only another import cleared the staged state, whose segments bound every deletion.

**Fix:** A start discards a staged state that it does not activate, and a checkpoint discards one at or below its
height. Discarding when the import is dropped was rejected: after a failure past the commit point, the next start needs
it.

**Cost:** None.

**Test:** `snapshot::snapshot_that_is_never_installed_stops_being_staged`.
