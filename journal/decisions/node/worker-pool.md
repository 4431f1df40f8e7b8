# A worker pool for slow wake-ups

## Problem

On 8-core virtual machines at 40,000 transactions a second, a leader needed 8 to 13 µs of wall time for each, against 3.5 in the executor's own benchmark. The machines were 60% idle,
and yet the workers waited for a core 55% as long as they ran. [The profile](../../measurements/cpu-of-a-producer.md) and temporary timers in the executor showed three causes:

- **Rayon has no priorities.** A worker that was hashing took further hashing, while the committing thread ran its batch nearly alone.
- **Its idle threads call `sched_yield`.** One that yields to another thread still counts as available, so no other is woken. The workers had 0.2 context switches for each transaction.
- **The guest kernel wakes a thread on a busy core** rather than on an idle one, often on that of the thread that wakes it. Starting six workers took the committing thread 0.7 ms of each batch.

## Design

| Part | Rule | Why not otherwise |
|---|---|---|
| Queues | Urgent tasks, jobs and forks, under one mutex | The smallest task takes about 0.1 ms, so work stealing would gain nothing |
| Priority | Execution is urgent, and interrupts hashing at its next `join` | A second pool at a low priority would starve on a shared machine while a seal waits for it |
| Idle threads | Two poll for 50 µs, and the others sleep | See the table below |
| Wake-ups | A caller wakes two threads, and those wake the rest | Each is a system call, and can preempt the caller |
| Placement | The waker binds a sleeping thread to a core that has neither the committing thread nor another worker. The thread unbinds itself once it runs | A fixed core would pass to every thread that a worker starts, ignore a later `taskset`, and keep a preempted worker from moving |
| Small or shared machines | No binding unless the pool has a thread for each core. On two cores no polling either | Other programs use those cores, or serial execution does |

The price is about 750 lines in place of a library, with one `unsafe` lifetime erasure. The packer, the API and the commands still use Rayon.

## Measurements

A quiet 32-core guest; 2 producers with 7 cores, 200,000 accounts, `arcade` for 6 s; one release build with temporary switches, whose variants ran in turn.
Cells are the leader's wall time in µs for each entry.

| Variant | 40,000 a second | 100,000 a second |
|---|---|---|
| Without placement | 8.0, 7.8, 8.2, 7.8, 7.5, 7.5 | 6.9, 6.7, 6.8, 6.8, 7.0, 6.5 |
| **As built** | **6.0, 5.8, 6.0, 5.9, 6.2, 5.6** | **7.9, 6.1, 5.8, 6.2, 6.3, 5.8** |
| Without placement; all poll for 500 µs | 8.0, 7.7, 7.2 | |
| All poll for 500 µs, for 8 µs more CPU | 5.9, 5.6, 5.9 | 5.9, 6.2, 7.1 |
| The caller wakes every thread | 6.0, 5.8, 5.9 | 6.5, 5.3, 5.9 |
| One executing thread less | 6.3, 6.3, 6.5 | 6.2, 6.1, 6.2 |
| Batches half as long again | | 5.8, 5.8, 6.6 |
| Running 1,024 ahead | | 5.9, 6.1, 6.0 |

Placement took the workers' wait for a core from 15 to 6 µs at 40,000 a second, and added 2 µs to their CPU time. The run with 7.9 was the machine's first, and fell behind.
Beside placement, waking only two threads gains nothing measurable. It still applies where threads are not bound.

The queues by themselves cut the context switches tenfold. On a busy machine, in single runs, the workers took 26 to 28 µs instead of 29 to 30, and the leader was no faster.

**The capacity did not rise,** because a node at its capacity has no idle core to wake. Catch-up on 8 cores ran at 171,000, 177,000 and 168,000 a second with this pool, the growing graph and the early page faults, and at 183,000, 159,000 and 178,000
without them. It took 36 to 38 µs of CPU instead of 32 to 38.

On two cores, offered 36,000 a second, the same pairs finalized 31,300, 28,600 and 30,100 against 35,600, 31,100 and 26,900, while the host slowed down.
Without polling and early page faults it was 34,200, 29,500 and 29,800, so two cores now have neither.

## Wrong guesses

- That priorities and fewer yields would fix the leader. Only placement did.
- That polling would keep the threads spread over the cores. It did not, and under load it took the cores from useful work.
- That `nice` for the workers, or a core of its own for the committing thread, would help. In single runs on a busy machine neither did.
- That tuning was possible beside compilers at idle priority. Equal runs finalized 31,000 and 80,000 a second there.
