# Three effects under load that only a long benchmark shows

Status: open. None has a known cause or a test, and no fix was attempted. Models that tested releases found them.

| Effect | Seen | To reproduce |
|---|---|---|
| A follower with 15,000 sockets that was paused for 3 s kept a median above 2 s for a minute, and 221,590 calls got no result | [Once, without a control](../../reviews/audit-and-upgrades-of-0.5.0.md) | `meterchain bench --devnet net --targets f0 --rate 4000 --duration 120 --connections 15000 --feeds`, with SIGSTOP and SIGCONT to `f0` |
| A node's memory grew by 10 to 47 MiB in 40 minutes, in untraced steps | [In a soak](../../measurements/soak.md) | That soak, with a heap profile |
| With 3,000 contracts, scheduled calls drained at 100 a second instead of 6,000 | Once | A call that reschedules itself in each of 3,000 distinct modules |
