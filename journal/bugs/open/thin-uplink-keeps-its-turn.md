# The first loaded turn of a leader with a thin uplink delays the chain

Status: open. The assertion contradicts the promise on draws.

**Symptom.** In the simulation, two of seven producers at 400 kbit/s and 40 transfers a second leave 1.5 and 1.1 s between blocks in their
first loaded turns. The p99 of the 45 s run is 1.7 to 1.9 s, and was below 750 ms with release 0.4.0. Later turns no longer cost anything.

**Cause.** That release gave the view up 120 ms after the block was due. One block of this load needs about 0.65 s on the link, and any turn that is
0.7 s late holds up more than 1% of the run's transfers. So the assertion needs that view to be given up or never begun.

- To the voters, the turn looks like `large_receipt_on_a_thin_link_cancels_no_draw`: a leader whose bytes keep arriving after its block is due.
  Giving it up there cancels a loss.
- Nothing shows the thin link before. The fault begins 3 s earlier, in which the producer sends only votes and statuses, and those are in time
  or nearly so. In one run they happened to be late enough, and the p99 was 508 ms.

**Attempts.** A leader could prove its uplink with padding before each turn, which would double the traffic of every healthy one. Not built.

**Tests.** `known_issue_two_thin_uplinks_of_seven_keep_the_99th_percentile_within_750_ms` is expected to fail. The test beside it starts two rotations later. That one is marginal: in 1 or 2 of 12 seeds,
the first loaded turn is put off by a skip and falls into its window. Its own seed did so while a status was 15 bytes longer.
