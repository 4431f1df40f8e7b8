# A busy node faulted in its heap's reserve ten times a second

**Found by** a model that profiled a producer at 40,000 calls a second.

**Symptom.** The thread that keeps up to 96 MiB of free heap resident used 8 to 11% of a core on producers in four regions, and 31 to 34% on followers, for as long as the load lasted. Nearly all of that was page faults.

**Cause.** The thread allocates blocks of 32 MiB, writes to each page and frees them. mimalloc returns a free block of that size to the system at once, whatever its purge delay. So the reserve never existed,
and the threads that execute calls still took their own faults.

**Fix.** `arena_purge_immediate_size` is 64 MiB.

**Cost.** A busy node keeps the reserve, and any free block of 32 to 64 MiB, until it is idle.

**Test.** `reserve_stays_resident_after_it_is_freed`, which was seen to fail without the fix.
