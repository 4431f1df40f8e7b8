# On links that are both thin and long, the backlog after a halt costs further views

Status: open.

A tester of the network found it. With 4 producers at 20 Mbit/s and 160 to 200 ms apart one way, up to 360 calls with a lifetime of 20 s expired after a halt of 4 s.
Release 0.3.0 lost none in three runs, and the code without pacing lost 404 in one. In the simulation, 7 producers 120 ms apart missed 36 slots for such a halt.

**Cause.** It is [the backlog on thin links](bug-thin-link-backlog-persists.md), whose pacing is off if the round trip to a quorum exceeds 200 ms. The difference from 0.3.0 is unexplained.

**Attempts.** At that distance, pacing [caps links that have enough bandwidth](bug-pacing-caps-distant-links.md). It still did so when it applied only after a lost view and
allowed for the round trip. Pacing that waits for a second lost view came too late even on short links.

**Test.** `known_issue_backlog_drains_on_links_that_are_both_thin_and_long`.
