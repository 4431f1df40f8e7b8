# On links of 1 Mbit/s, the queues that one large block leaves can cancel a later draw

Status: open. The link has a hundredth of the minimum hardware's bandwidth.

**Symptom.** In the simulation, with four producers at 1 Mbit/s of which one is distant, and flips whose loss emits 240 KB, four runs cancelled 3 losses and 5 wins
in all. At 2 Mbit/s, six runs cancelled none.

**Cause.** Such a block occupies links for longer than its view, since unacknowledged datagrams are repeated over TCP and lagging voters fetch it as well. Two effects were seen:

- A producer whose uplink still has that queue does not know that its votes are late. It executes and streams a block for a view that the others have already decided to skip.
- A voter whose downlink still has it sees the next leader as silent.

Neither followed from the outcome of the draw that it cancelled.

**Tried.** Each row sums seeds 1 to 8 of the test, with 128 flips. Neither change was kept.

| Change | Cancelled losses; wins | Seeds that fail |
|---|---|---|
| None | 14; 12 | 6 |
| A: a leader's silence counts only after a quorum has been reachable for a slot | 5; 11 | 5 |
| B: a leader executes only after a quorum has answered its announcement, and voters that will skip it do not answer | 7; 3 | 4 |
| Both | 2; 2 | 3 |

B delays every block by a round trip, and A every failover that follows a pause. Both leave the cause: datagrams enter the uplink unpaced, so that its statuses wait
for up to 7 s. [The guarantee](../../../docs/reference/guarantees.md#what-a-draw-withstands) assumes at most 0.3 s, and no timeout can tell such a queue from a failure.
A deferred draw does not depend on it.

**Test.** `known_issue_large_receipt_for_a_distant_producer_cancels_no_draw_at_1_mbit`.
