# `epoch schedule` trusts probes from before the end of a key rotation

Status: open.

**Found by** a tester of [the probe's key tags](../fixed/commands/schedule-ignores-network-key.md). The producers dropped the only key of two standbys,
and the command followed at once. It accepted them, and the chain halted (3 of 3 runs). Run 8 s later, it refused (2 of 2).

**Cause.** A node keeps a probe's result for 4 s.

**No fix was attempted,** for lack of time. The command could check the links again one probe interval after its start.

**Test.** `peer_probe::tests::known_issue_peer_is_unreachable_once_the_shared_key_is_deleted` is expected to fail.
