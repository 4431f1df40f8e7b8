# On a thin link, a large receipt costs its view, so the player draws again

Status: open.

**Found by** a tester of the guards. A coin flip whose losing path emitted 250 KB of events won 96 of 120 flips at
10 Mbit/s, as it did on release 0.3.0. At 50 Mbit/s no view was lost.

**Cause.** The limits for links measure transactions, and a receipt's size is known only after the draw.

**Attempt.** The leader requested an extension of its view before it streamed a receipt of 16 KiB with a draw. That halved
the lost views but left the bias, and it let any player extend views with no ration, so it was not adopted. Each cell is
one run on a busy machine. Why the other views were lost was not examined.

| Link | Wins, losses and lost views | With the request |
|---|---|---|
| 10 Mbit/s | 88, 32, 102 | 75, 45, 47 |
| 20 Mbit/s | 80, 40, 56 | 68, 52, 31 |

**Test.** `known_issue_large_receipt_keeps_its_view_on_a_thin_link` is expected to fail.
