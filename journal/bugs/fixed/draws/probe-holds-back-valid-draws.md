# Loaded producers held back valid draws until they expired

**Found by** a model that tested [the speed probe](slow-loss-outlasts-the-timeout.md), which introduced it.

**Symptom.** Four one-core producers at 2,000 calls a second let 4 of 40 battles of 15,000 rounds expire, and the slowest took 14.2 s. Such a battle runs for 11 ms.

**Cause.** The largest reservation filled the timeout exactly on minimum hardware, so any load on the core held it back. The probes showed 26 to 65 ns a load, around the limit of 34.

**Fix.** A slow quorum now [extends the timeout](unmeasured-slowdown-cancels-loss.md) instead. Only a leader that is slower than the quorum holds a draw back, and at most `f` are, so one of the next takes it.
A quorum that is over 16 times slower than the minimum hardware holds draws back as before, since their slowest outcome would stop the chain for minutes.

Four producers that were stopped for 60% of the time, on three busy cores, ran none of 40 such battles before the fix and all 40 after it, the slowest in 11.3 s (one run each).
With those cores to themselves, all 40 were final within 5 s, as under 0.5.0.

**Cost.** On a slow quorum, a contract with a raised draw limit and slow code can stall a block for up to 16 times as long, until its debt holds it back.

**Test.** `draws::loaded_producers_draw_for_the_largest_reservations` failed without the fix. The command line's interface test sends 15,000 rounds again.
