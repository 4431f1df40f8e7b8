# A drop on a large state collapses the chain

Status: open.

**Found by** a model that loaded a chain of millions of accounts with mostly cold senders, cold reads and 100,000 new rows a second. p99 passed 5 s within seconds at 4% of the fuel, and a quarter of the calls failed in the end.
The chain did not recover while HTTP clients resent. Calls that were sent to a slow producer which lagged after a partition also got no result for 4 s.

**Cause.** In a smaller run on a simulated disk, the disk was a third busy, because nearly every read was awaited alone.

- A leader parks a call that needs the disk, but it cannot after a draw. A pack's new rows depend on its draw, so the leader waited for each of their pages.
- Those waits, and those of every replay, made the action look slow. Its calls moved to the heavy lane, which runs them one at a time and waits for every read.
- Admission read each cold sender's account in turn, and warm senders queued behind them. That was 40% of all waits.
- While the leader had 96 reads in progress, it started no run of an unproven action, even one that needed none.

**Attempt.** [Dry runs and an admission task for cold senders](../../decisions/scheduling/cold-calls.md) lowered that run's p50 from 12.2 s to 0.8 s, and the refusals of 600 regular calls from 253 to none. They are in the commit "Try to keep the disk's queue full in a drop", with four tests
that fail without them, and the next commit reverts it. Its further task changes the simulation's order of tasks, and these tests then failed:

| Test | With only an idle task added to 11e5ccd3 |
|---|---|
| `large_receipt_for_a_distant_producer_cancels_no_draw` [cancelled a loss](queues-outlast-a-view.md) | The same |
| `known_issue_skipped_turns_cost_the_slowest_voter_of_a_bare_quorum_no_replay_time` did not show its issue | The same, with the same fingerprint |
| `restarted_producer_whose_address_has_a_proxy_without_a_backend_completes_the_quorum` resumed 0.4 s too late, only on an earlier base | Not run |

The next step is to trace that cancelled draw. The attempt also makes the simulation ignore the draws of dry runs, which have no seed.

**Test.** `known_issue_parked_call_loads_the_pages_after_its_draw_before_it_runs`, on a simulated disk. These commands make a load of that kind on real disks, but were not the original run:

```sh
meterchain devnet backfill --dir net --producers 4 --accounts 5000000 --blocks 2 --items 100000000
meterchain devnet up --dir net --detach
meterchain bench --devnet net --workload crates/bench/workloads/packs.toml --rate 20000 --duration 120 --resend-after 2
```
