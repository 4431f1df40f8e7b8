# One rejection that waited for room in a block throttled its sender

A reviewing tester ended a sponsor's offer with 20,000 calls pending. After the offer was back, they drained at 164 a second on an idle chain.

**Cause.** A block holds about 250 rejections. The leader reported each of the others in every turn, and the throttle counted each report.

**Fix.** A sender's record holds the ids that it has counted, and a rejection that is skipped without a run is not reported.

**Cost.** A sender whose rejections do not fit is throttled after four runs, not after one run and three turns.

**Test.** `rejection_that_waits_for_room_counts_once`. In the tester's run, nothing was pending 5 s after the outage.
