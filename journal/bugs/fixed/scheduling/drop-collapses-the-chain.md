# A drop on a large state collapsed the chain before the disk was busy

**Found by** a model that loaded a chain of millions of accounts with mostly cold senders, cold reads and 100,000 new rows a second.

**Symptom.** p99 passed 5 s within seconds at 4% of the fuel, and a quarter of the calls failed in the end.

**Cause.** The disk was a third busy, because nearly every read was awaited alone.

- A leader parks a call that needs the disk, but it cannot after a draw. A pack's new rows depend on its draw, so the leader waited for each of their pages.
- Those waits, and those of every replay, made the action look slow. Its calls moved to the heavy lane, which runs them one at a time and waits for every read.
- Admission read each cold sender's account in turn, and warm senders queued behind them. That was 40% of all waits.
- While the leader had 96 reads in progress, it started no run of an unproven action, even one that needed none.

**Fix.** A parked call gets dry runs, which go beyond the draw, until one finds all its pages. So does each new call of an action that mostly waits for the disk. A voter's waits count against the sender, and not the action.
Cold senders have an admission task of their own, which overlaps 64 reads. Beside a full disk queue, calls still run until their first miss, and then wait for their turn at the disk in the fair order.
[The measurements](../../../decisions/scheduling/cold-calls.md) use a smaller state and a simulated disk. The original run was not repeated.

**Cost.** A cold call runs at least once more on the leader. A node refuses cold senders with `mempool_full` once 2,048 of them wait for its disk in one queue.
A load beyond the disk's capacity [still reaches other players](../../open/random-reads-exceed-disk.md).

**Tests.** `parked_call_loads_the_pages_after_its_draw_before_it_runs`, `action_whose_replay_waits_for_the_disk_stays_light_and_loads_its_pages_first`,
`admission_overlaps_the_reads_of_cold_senders_and_lets_warm_ones_pass` and `calls_that_need_no_read_pass_those_of_many_senders_that_wait_for_the_disk`, on a simulated disk. Each was seen failing without the fix.
