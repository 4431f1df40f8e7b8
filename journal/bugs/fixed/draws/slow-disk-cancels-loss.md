# A slow disk ended only the losing path as `time_exceeded`

**Found by** a tester of contract execution.

**Symptom.** With 25 ms for each read, 34 of 35 losses that read six rows were cancelled, and no win.

**Cause.** After its draw a light run has 64 ms, and only its longest wait was exempt. A longer run made the leader
miss its seal, and the transactions of a lost view draw again.

**Failed attempts.** Exempting 128 ms more, which is what a view's timeouts leave, fixed only the tester's case.

A second attempt also exempted the action's first 16 waits, however long they took. It helped a single producer.
With four, it only turned the visible failures into lost views, after which the player drew again, so it was not
adopted. Each path of a loss read six rows, on a machine with other load:

| Producers | Each read | Wins, losses and `time_exceeded` | The same with 16 exempt waits |
|---|---|---|---|
| 1 | 60 ms | 17, 8, 5 | 15, 15, 0 |
| 1 | 150 ms | 19, 2, 9 | 20, 10, 0 |
| 4 | 60 ms | 80, 41, 29 | 125, 55, 0 |
| 4 | 150 ms | 51, 2, 7 | 83, 7, 0 |

In three runs each of the third row, restarts included, 7 turns ended as `silent` or `timeout` without it, and 29
with it. The tester's script counts only `time_exceeded`, so it passed.

Two designs were rejected on paper. Refusing a draw whose reservation could read too long at the disk's recent speed
would stop a battle that reads nothing, since its fuel pays for 50,000 reads. A draw that outlives its view would let
the player move its stake once it knows the outcome.

**Fix.** The run waits, and so does the view:

- The action's waits after its draw count against no limit, up to 1.5 s and 512 accesses.
- The leader asks its voters for more time, and so does a voter that still replays. Without the voters' requests, 7 of
  400 flips were cancelled, because one producer had skipped the leader and its vote completed the nullification.
- Debts of the sender and the contract ration such calls before they run, where no outcome can matter.

It is local policy, so it holds under every protocol version. Four producers on a busy machine played 400 flips in
each row, and a loss followed six dependent cold rows. A limit of 12 s for a view
[was too long](extension-stalls-chain.md), and is 4 s.

| Each read | Limit | Wins, losses and `time_exceeded` before | After |
|---|---|---|---|
| 60 ms | 12 s | | 198, 202, 0 |
| 150 ms | 12 s | 235, 41, 124 | 195, 205, 0 |
| 150 ms, one producer down | 12 s | | 181, 219, 0 |
| 150 ms, protocol version 2 | 12 s | | 189, 211, 0 |
| 300 ms, except on one producer | 12 s | 305, 91, 4 | 204, 196, 0 |
| 150 ms | 4 s | | 192, 192, 0; 16 expired while the action was suspended |
| 200 ms, except on one producer | 4 s | | 188, 212, 0 |
| 10 ms, two rows, 5,000 flips by 250 players at once | 4 s | | 2,541, 2,459, 0 |

[Longer waits still cancel a draw](wait-outlasts-extension.md).

**Cost.** Slow draws make blocks late for everybody: at 150 ms, another player's median was 1.4 s instead of 0.9 s.
A leader whose disk hangs costs about 3.3 s instead of 0.7 s. A faulty leader can hold its view for 4 s, and then loses
five turns. The debts are for each contract, so a group with many contracts can make every block late. Nodes of
release 0.3.0 drop the new message, so a chain is protected only once its producers are upgraded.

**Tests.** `slow_reads_do_not_cancel_a_draw`, and the modules `extensions` of the consensus tests and `slow_draws` of the mempool's.
