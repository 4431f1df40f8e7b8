# `epoch schedule` trusts probes from before the end of a key rotation

Status: fixed.

**Found by** a tester of [the probe's key tags](schedule-ignores-network-key.md). The producers dropped the only key of two standbys,
and the command followed at once. It accepted them, and the chain halted (3 of 3 runs). Run 8 s later, it refused (2 of 2).

**Cause.** A node keeps a probe's result for 4 s.

**Fix.** A node keeps the peer's tags, and compares them with its current keys at each request. That covers only its own change, so it also reports
each probe's age, and the command counts only probes that began after it did, and after the second in which a node reloads its keys.

**Test.** `peer_probe::tests::peer_is_unreachable_once_the_shared_key_is_deleted` and `schedule_counts_no_probe_from_before_the_end_of_a_key_rotation`.
