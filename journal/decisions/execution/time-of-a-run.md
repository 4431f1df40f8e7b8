# The time that a run reads

## Problem

With four or more cores, `get_time_us()` could be below a time that an earlier transaction of the block had stored. A script sent
4,800 calls each of three actions that subtract a row's time from the current one. On release 0.4.0, 33, 28 and 408 of them
were rejected as overflows or read a lower time. With three worker threads, which do not speculate, nothing was wrong.

There were two causes, and the second was the fix of an earlier bug:

- A worker read the wall clock before its transaction's turn. Its result was accepted if the rows were current, whatever its time.
- A run that had drawn and then conflicted was repeated on the newer rows with the first run's time, because a new time could let
  a player abort only after a loss.

## Options

| Option | Result |
|---|---|
| Discard a worker's result whose time is below the block's latest, and give the second run a new time | Not built. Workers finish out of order, so most runs that read the time would be repeated, and a new time reopens the cancelled loss |
| Raise the repeated time to the block's latest | Not built. The time would then show whether the run was repeated, which depends on its draw |
| A time for each position, from the batch's start plus an estimate of the work before it | Not built. The estimate can run ahead of the clock, and contracts gain nothing from distinct times |
| One sample before each batch | Chosen |

No run reads the wall clock any more. The sample is clamped to the slot and to the previous sample, so a clock that steps back changes
nothing. A batch is a few milliseconds of light calls or one heavy call, which bounds the age of a reading. The rule does not depend on
how a batch is executed, so a dependency graph can replace the speculation. A repeated run no longer needs its earlier times, only its CPU readings.

The price is that the time stands still during a transaction, and that neighbours read equal times. Both were already possible, since
readings were clamped to the slot.

Slots' time ranges do not overlap except at their ends, so the order between blocks needed nothing. Protocol 5 also checks the order within a
block (R5), at one comparison for each reading. Earlier versions cannot, because their stored blocks break it.

After the change the script found 0 of 14,400 calls.

## The time of a simulation

A simulation ran in the slot after the last final block, so its time stopped at that slot's end until the next block was final. With
80 ms between producers, 13 of 40 claims that had been valid for 100 ms were refused before they were sent. It now runs in the slot in
which a leader would build at the node's time, and 0 of 40 were refused. The slot also selects the active code and the ABI.

A node with a wrong clock still counts as fresh, since freshness is measured without the wall clock. The time is therefore capped at
2 s after the final block's time plus its age. The first version also used that sum as a lower bound. It was removed: the age is an estimate
that errs upward after a start, and would have moved a correct clock's time into the future. A clock that is behind gets the final block's time.
