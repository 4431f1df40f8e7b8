# Review of draws, stalls and failover under one rule

A model that wrote none of the rule read [the view's deadline](../decisions/consensus/view-deadline.md) and
[the limits of a draw](../decisions/scheduling/no-time-stop-after-a-draw.md), and then played and deployed on devnets of four producers with release builds.
Up to four devnets shared four cores, and the machine's load average was 16 to 44 on 32 cores. Times are therefore high, and each row is one run.

**No run showed an outcome that decided a cancellation. The bound on a block's delay does not hold for deep keys.**

## Findings

| Finding | Measured | Result |
|---|---|---|
| Cheap calls prove an action, and proven actions were exempt from the chain's debt | 80 contracts made 73 stalls, and stopped finality for 77% of 287 s | Fixed: they follow it above 4 s |
| A group that stalls every few seconds held back the long draws of all contracts | 7 of 7 long `arcade` battles expired | [Fixed](../bugs/fixed/draws/stalls-starve-long-draws.md) for contracts such as `arcade`, by the reviewer |
| A deep key takes a dozen reads, and the draw limit assumes one | 7,592 reads for 4.1 million fuel, and a gap of 7.8 s | [Fixed later](../bugs/fixed/draws/deep-keys-prolong-a-draw.md). By extrapolation it could reach the view's timeout, which would cancel a draw |
| A leader of 0.4.0 with a hung disk, among three voters of 0.5.0 | 20.8 s, against 1.0 s among voters of 0.4.0 | Fixed: 1.5 s |
| A leader whose ledger thread stops within its turn | 20.3 s, against 0.7 s in 0.4.0 | **Remains, as a stated cost of the rule.** A progress counter at each step and checkpoint could end such a view without regard to its outcome |

**The bound of 5% has no margin.** After the first fix, 40 proven contracts with 13.7 million loads in each slow call made 17 stalls, and stopped finality for
19.0 s of 224 s (8.5%), at most for 4.1 s. With 4 million loads it was 13.0 s of 131 s. The debts permit 4%, plus 4 s and the last stall, which is 4.8% of ten
minutes for a stall of one second. These cores were below the minimum hardware: in the first finding's run a load took from about 20 to 160 ns.

From the code alone: the draft, its publication and the seal each start a step, so one block can hold three stalls of different contracts.

## What held

| Scenario | Result |
|---|---|
| 100 later calls of 40 KB after a loss, between network namespaces at 100 Mbit/s with queues of 2 s in both directions | 33 wins, 37 losses, no lost view, largest gap 1.2 s. Leaders put at most 2 MB of a burst into one block |
| One dead producer, and 400 ms of reads after a loss | 55 wins, 45 losses. The dead leader's turns had 21 losing and 19 winning draws, and skips by reputation 15 and 18. No other view with a flip was lost. Largest gap 1.5 s |
| Leader killed in a burst, four times | 0.50 to 0.61 s |
| Leader frozen in a burst, four times | 0.74 to 1.02 s |
| One producer dead, and another frozen or cut off, six times | A block 0.02 to 0.67 s after its return |
| One producer dead, and another restarted, six times | A block 1.6 to 4.8 s after its start. No view reached the timeout |
| Two producers of each release under bursts, each frozen in its turn | 0.54 s without a fault; 0.5 s for a frozen leader of 0.5.0, and 1.0 s for one of 0.4.0. No lost transaction, and equal roots |

That model found no dependence on the outcome in the code for nested calls, calls after a draw, memory growth, a block's remaining budget, sponsors'
overdrafts, repeated and speculative runs, debts, expiry and drafts. Those were read, and not run.

## Not covered

Ten full minutes on dedicated cores; epoch boundaries; more than four producers; datagrams between regions; a hung disk of a 0.5.0 leader, and hung reads; delays by
calls that do not draw, or by rows that only a leader has cached; dishonest producers. Apart from the fixes' own checks, the builds preceded the last changes
to the deadline, which concern late announcements and turns that are declined in advance.
