# One player's heavy rejection got another throttled player's valid calls refused for minutes

**Found by** a tester of the guards. After one overflow at about 400 million fuel and four cheap ones, a player with four
cheap rejections got `sender_throttled` for about 130 s.

**Cause.** All throttled senders shared one token bucket at each node. A call took its sender's largest rejection from
it, and nobody was admitted until that debt was repaid.

**Fix.** Estimates above one block's refill use a second bucket, so the first owes at most one block. The tester's script
then executed 12 of 12 valid calls instead of none. Capping the debt instead would admit a heavy rejection in every block.

**Cost.** Nodes admit up to twice as much fuel from throttled senders; their lane still has 1% of a block. Senders within a
bucket still compete, so a continuous flood or a heavy rejection gets the others there refused.

**Test.** `heavy_rejections_leave_the_budget_of_senders_with_light_ones`.
