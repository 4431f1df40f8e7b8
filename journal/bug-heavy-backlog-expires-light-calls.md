# A group's heavy overflows make another throttled player's valid calls expire

Status: open.

**Found by** a tester of throttling. Accounts with four cheap overflows each submitted about 800 calls in all that overflow after
400 million fuel. With 20 accounts, another throttled player's cheap calls waited 31 to 34 s. With 60, six of six expired,
as on release 0.3.0. With 20, the calls of players who were not throttled took at most 0.5 s.

**Cause,** from reading. Admission estimates a call from its sender's past rejections, so the backlog counts as light. One
heavy run then exhausts a block's uncharged lane. Why the fair order does not put the other player first was not examined.

**No fix was attempted.** The likely fix is to check a sender's pending calls against the heavy admission budget once one of
its rejections is heavy, and to order the uncharged lane by that estimate. Each account's first heavy run would remain.

**Test.** `known_issue_heavy_overflows_make_no_call_of_another_throttled_sender_expire` is expected to fail. It has one
heavy call for each account, so it also needs a bound on those first runs.
