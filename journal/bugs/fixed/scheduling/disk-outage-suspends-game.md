# After an outage of all disks, a game stayed stopped for 39 s more

**Found by** a tester of the [extended views](../draws/slow-disk-cancels-loss.md), before their release.

**Symptom.** In 6 of 22 runs, no play executed for 32 to 39 s after the producers' reads had hung for 30 s.

**Cause.** The whole wait became the contract's debt.

**Fix.** One run adds at most 1.5 s, and only a second long wait, after another block, suspends the action. In 40
runs, the game was back within 1.3 s. Another tester found that twelve hangs of 2.5 s still suspended it, so a
run whose wait was nearly all in one access does not count.

**Cost.** A very slow action can have two draws cancelled at each leader before it is suspended.

**Tests.** `repeated_hangs_of_single_reads_suspend_no_action` and `only_a_repeated_long_wait_of_a_replay_suspends_an_action`.
