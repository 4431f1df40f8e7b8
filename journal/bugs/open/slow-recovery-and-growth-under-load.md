# Two effects under load that only a long benchmark shows

Status: open. Neither has a known cause or a test, and no fix was attempted. Models that tested releases found them.

| Effect | Seen | To reproduce |
|---|---|---|
| A node's memory grew by 10 to 47 MiB in 40 minutes, in untraced steps | [In a soak](../../measurements/soak.md) | That soak, with a heap profile |
| With 3,000 contracts, scheduled calls drained at 100 a second instead of 6,000 | Once | A call that reschedules itself in each of 3,000 distinct modules |
