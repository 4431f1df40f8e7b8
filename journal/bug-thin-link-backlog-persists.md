# On thin links, a pause of 2 s left a backlog for as long as the load lasted

Status: open.

The [network review](network-review.md) found it, and a stress tester reproduced it: 7 producers at 20 Mbit/s and 1,500 a second had a median latency of 16 s half a minute after the pause.

**Cause.** A backlog made leaders send large chunks at once. Votes queued behind them, views were lost, and each new leader was sent the backlog again. The queues
also made near peers count as distant, whose datagrams were then repeated over TCP.

**Attempt (fbe3ab4).** A leader paces its stream at twice the rate that the links have delivered. A peer stays near for 10 s after a short round trip. An acknowledgement restarts
the timeouts of later datagrams. A producer forwards half as much of its backlog without credit.

| Attempt, one devnet run each | Missed slots | Normal latency again after |
|---|---|---|
| No change | 42 | Never |
| Chunks of 32 KiB | 27 | Never |
| The same, and peers stay near | Not recorded | 12 s, but never in the simulation |
| Pacing | 4 | 4 s |

**Why it is open.** Pacing [made calls expire on distant links](bug-pacing-caps-distant-links.md) without any fault, which is worse, so it and the smaller credit are undone.
The two changes to the transport remain, and a link that really becomes long uses TCP for 10 s. The next attempt should pace only after evidence of a thin link,
or spread the recent block's bytes over the time until the seal instead of a whole slot.

**Tests.** `known_issue_backlog_after_a_pause_drains_under_the_same_load` is expected to fail. `near_peer_becomes_distant_only_if_its_round_trip_stays_long`
and `message_behind_an_acknowledged_one_gets_a_new_timeout` cover the transport.
