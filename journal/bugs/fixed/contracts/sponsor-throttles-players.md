# A sponsor or a contract's upgrade could get players throttled for ten minutes

A reviewing tester found it with [the repeated count](../scheduling/one-rejection-throttles-sender.md).

**Cause.** `abi_mismatch`, and `allowance_exceeded` of a sponsored call, counted against the sender, although another account decides both.
An entry also never left the uncharged lane.

**Fix.** These rejections have a record of their own. It covers only calls with the same action, sponsor and fingerprint, lasts four slots, and refuses
nothing. Not counting them at all was rejected: a player could then keep a free backlog in the light lane by ending its own second account's offer.
Entries return to their lane when the throttling ends.

**Cost.** Such a backlog is forwarded to a leader again whenever its record lapses.

**Test.** `outage_of_a_sponsor_delays_only_its_calls_and_only_while_it_lasts`.
