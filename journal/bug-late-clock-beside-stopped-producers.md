# With `f` producers down, one clock that was behind at a restart cost most slots

**Found by** a tester who checked clients' records against the promises. One of four producers was down, and another restarted
after 15 s with its clock an hour behind. 7 of 48 slots had a block, and block time lagged by 20 s. Release 0.3.0 has the bug too.

**Cause.** A clock follows only a quorum, and `q − 1` clocks were right. The last final block bounded the wrong one, but lay behind by
the outage, and the quorum needed that producer's vote.

**Fix.** A clock that is behind a final block is no evidence against the others. Until a quorum first agrees on a time, it follows the
latest time that `f + 1` clocks have reached, of which one is honest. Only the choice of slots and the delay of votes depend on it.
The tester's script then counted 48 blocks in 48 slots, and a lag of 0.4 s.

**Attempts.** Following `f + 1` clocks in every case was rejected on paper: `f + 1` clocks that are a year ahead would date the chain
for good, which now takes a quorum. So was doing it after a quorum has agreed, because every right clock is behind the blocks after an
undone step.

**Cost.** `f + 1` clocks that are ahead can move block time if the rest of a quorum restarts with clocks behind the last block. A clock
that is behind by less than the outage [still costs slots](bug-clocks-without-agreed-time.md).

**Tests.** `producer_that_restarts_behind_the_last_block_follows_more_than_f_clocks`,
`restarted_producer_with_a_correct_clock_ignores_clocks_that_are_ahead` and
`only_a_disproven_clock_without_an_agreed_time_follows_more_than_f_clocks`.
