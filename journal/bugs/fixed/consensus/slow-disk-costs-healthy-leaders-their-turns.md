# In a bare quorum, one slow disk made the voters skip healthy leaders

**Found by** a model that tested [the earlier fix](slow-disk-beside-dead-producers.md) on real processes.

**Symptom.** Finality stopped for 22 to 30 s at a time, in which up to three views in a row were skipped.

**Cause.** Every certificate needed the slow disk, and a nullification took two or three of its syncs.

- Each turn was late, so the voters blamed its leader and skipped the next ones. Substitutes and their returns added further skips.
- A sync of the journal overlapped one of the block log, so the producer reported a stall without a break, and counted as hung.

**Fix.** A notarized turn is not late if every quorum had a stalled producer during it. The slow producer counts its own stall too, since its vote alone ends a view. The end of a stalled operation shows in one status.

**What failed.** Taking a vote in the previous view as proof that a disk works changed how long a faulty producer that always reports a stall is waited for. Excusing turns without a block would have let it escape its backoff.

| Producers, dead, slow | Sync | Longest gap before | After | Blocks in 90 s before | After |
|---|---|---|---|---|---|
| 4, 1, 1 | 3 s | 29.7 s | 18.0 s | 4 | 6 |
| 7, 1, 2 | 2 s | 22.2 s | 16.0 s | 7 | 9 |

Each figure is from one run of real processes. In the simulation the longest gaps fell from 15, 12 and 6 s to 6.5, 6 and 3.5 s, and the blocks are two syncs apart.

**What remains.** A real node waits for four or five syncs in each view, and a dead leader's skip adds to that until it is replaced. Syncs of under 1 s are not reported as stalls, so their turns can still be blamed.

**Cost.** While the quorum needs a stalled disk, a leader that is slow itself keeps its turns.

**Tests.** `progress::slow_disk_in_a_bare_quorum_costs_no_healthy_leader_its_turn`, whose three cases had those gaps without the fix, and `overlapping_slow_operations_are_no_lasting_stall`.
