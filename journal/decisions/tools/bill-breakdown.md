# The breakdown of a bill

`tx replay` printed 5,017 lines for one expensive call, without a cost for any of them, and test receipts had fuel but no resource charge.

| Option | Result |
|---|---|
| Record the breakdown in each receipt | It changes the protocol, and every transaction pays for it |
| Price the traced host calls again in the tool | A second copy of every price, which cannot see instructions, cold keys or paths |
| Count by contract and table in the meter | A map lookup for each host call on every node |
| The engine reports where fuel goes, only to a host that asks (chosen) | One call for each transaction and two untaken branches for each host function |

The tracer reads the real totals at each boundary, and gives the difference to the scope that has ended. The rows therefore add up to the receipt by
construction, which a test checks for each outcome under all five protocol versions. It also compares the traced receipt with the untraced one.

Prices have tiers, so a resource has no single price. Each row gets what it added to the charge. The alternative, the mean price, would hide that the ninth
cold key costs 40 times the eighth. Events are an exception, because they are charged together at the end.

The tracer had left four methods of the host at their defaults, which a replay never needs but a test can. It now passes on all, and a lint keeps it so.

## The cost without a tracer

`execution_cost arcade 1` in release builds, alternately without and with the change, on a loaded machine. The median CPU time of a replayed transaction
over 12 runs each was 26.1 µs (22.2 to 28.8) without and 26.6 µs (20.8 to 29.5) with it. In the first four pairs the change was slower three times, by 10 to 14%;
in the other 8 the medians were 26.1 and 25.5 µs. The machine has no instruction counters, so these runs cannot exclude a few percent.
