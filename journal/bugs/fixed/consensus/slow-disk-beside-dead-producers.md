# With `f` producers dead, one slow disk stopped finality for a minute

**Found by** a model that tested consensus in network namespaces.

**Symptom.** With 6 of 21 producers dead and one disk at 1.2 s a sync, finality stopped for 53 to 62 s, again and again.

**Cause.** The others counted the stalled voter as absent and gave the view up, although the nullification needed that voter too. The block was then notarized, and they could not finalize it. The usual duration did not grow,
because skipped turns counted as taking no time.

**Fix.**

- A stalled voter or leader ends a view only if the others suffice to nullify it, or if it has reported nothing but a stall since before the previous view. A disk that the quorum needs has synced a vote since then.
- A leader whose build is stuck votes to nullify by itself, since the others may now wait for that.
- A skipped turn keeps its leader's last duration, and a turn that was late is forgiven once the usual duration has reached it.

**What failed.** With the first rule alone, and only for voters, `chain_slows_down_with_slow_syncs_while_f_producers_are_down` made 1 and 5 blocks where it needs 3 and 6. Each leader's first slow turn earned it
a backoff of eight rotations, so most views were skips. It passed once the last rule was added.

**Cost.** Beside `f` dead producers, a disk that hangs holds its view until it returns or for 20 s. No view can end without it anyway.

**Test.** `progress::slow_disk_beside_f_dead_producers_pauses_finality_for_no_timeout` had gaps of 56 and 87 s without the fix. `turns::tests` has the rules.
