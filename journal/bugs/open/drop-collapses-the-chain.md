# A drop on a large state collapses the chain

Status: open. No fix was attempted.

**Found by** a model that loaded a chain of millions of accounts with mostly cold senders, cold reads and 100,000 new rows a second. p99 passed 5 s within seconds at 4% of the fuel, and a quarter of the calls failed in the end.
The chain did not recover while HTTP clients resent. Calls that were sent to a slow producer which lagged after a partition also got no result for 4 s.

**Cause.** Not established. The machine was saturated later, but not at first. [Random reads](random-reads-exceed-disk.md) and [late refusals](sudden-burst-can-expire.md) probably contribute, and have tests.

**Test.** None, because it needs real disks and a large state. These commands make a load of that kind, but were not the original run:

```sh
meterchain devnet backfill --dir net --producers 4 --accounts 5000000 --blocks 2 --items 100000000
meterchain devnet up --dir net --detach
meterchain bench --devnet net --workload crates/bench/workloads/packs.toml --rate 20000 --duration 120 --resend-after 2
```
