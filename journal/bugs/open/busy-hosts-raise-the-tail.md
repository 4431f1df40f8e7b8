# Busy hosts raise the p99, because their leaders seal late

Status: open. No fix was attempted.

**Found by** a model that ran 21 producers in four regions at 40,000 calls a second. Hosts withheld 25 to 60% of four producers' time, and p99 was 1.3 to 2.4 s instead of 0.9 s. In the slowest 1% of the blocks, the leader sealed 560 ms late.
The first seconds of a load took 1.5 to 3.3 s in seven of nine runs, and up to 3,833 of 4,000 sockets left healthy followers.

**Cause.** Not established. Late leaders are skipped after a failed turn, and these were not. What one leader leaves also takes three slots to reach another.

**Test.** `known_issue_two_busy_hosts_of_seven_keep_the_99th_percentile_of_four_regions_within_850_ms`, in simulated time. Only a benchmark shows the first seconds and the sockets:
`meterchain bench --devnet net --rate 40000 --duration 150 --connections 16000 --json`, in its `series` and its reconnections.
