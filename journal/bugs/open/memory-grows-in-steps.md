# A node's memory grows in untraced steps

Status: open. No fix was attempted.

**Found by** a model that ran [a soak](../../measurements/soak.md). Beyond the state cache, each node gained 10 to 47 MiB in 25 minutes, mostly in steps of about 30 MiB. A lone producer with a full cache stayed level.

**Cause.** Not established. The allocator grows in chunks of 32 MiB, and releases nothing while the process is busy, so each step may be a new peak and not a leak. That is from reading the code.

**Test.** None, because it needs that soak with a heap profile.
