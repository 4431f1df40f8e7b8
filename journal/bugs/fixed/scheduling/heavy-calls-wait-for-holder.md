# Under overload, small but expensive calls ran only when the producer that held them led

A tester of the core measured 4.3% of the fuel for them, against the promised eighth.

**Cause.** They waited in their holder's light lane, behind the cheap calls that used all of the leader's credit.

**Fix.** After at most eight cheap entries, a selection returns one that is expected to cost 250 µs or more. They then got 21.7%, in the blocks of all four leaders.

**Cost.** Up to a ninth of the credit goes to calls that the leader may not run.

**Test.** `expensive_calls_are_offered_beside_a_backlog_of_cheap_ones`.
