# A group's heavy overflows made another throttled player's valid calls expire

**Found by** a tester of throttling.

**Symptom.** Accounts with four cheap overflows each submitted 800 calls in all that overflow after a long loop. With 60
accounts, another throttled player's six cheap calls waited for 50 s or more, and one expired.

**Cause.** Every run in the uncharged lane had the heavy limit, so one such overflow used a block's share. The fair order
knows a sender's cost only after a run, and put the unknown senders in their order of arrival.

**Fix.** The lane starts each small call with a light run. Those that are abandoned have a limit of their own, and move to
a second queue, whose runs do not close the lane for light ones. Equal senders get another order in each slot, because only
its leader sees an abandoned run. The six calls then took 0.9 to 2.4 s.

**Cost.** Up to 24 ms of a leader's idle time in each block. The lane can take 2% of a block instead of 1%. A throttled
player's heavy calls still share their queue with the group's.

**Test.** `heavy_overflows_make_no_call_of_another_throttled_sender_expire`.
