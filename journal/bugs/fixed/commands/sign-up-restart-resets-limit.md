# A restart of the sign-up service reset each address's hourly count

**Found by** a review of the journal, and confirmed by a tester of access control. With a limit of 2, an address created
4 accounts. After the fix, 2.

**Cause.** The counts were in memory.

**Fix.** The service appends each change to a file before it submits, and loads the current hour's at its start. Putting
the addresses on the chain was rejected, because it would publish them.

**Cost.** The service needs a writable directory, and does not start without one. The file, which only its owner can
read, holds players' addresses until the first sign-up of a later hour. It is not synchronized, so a power failure can
lose its last seconds.

**Test.** `restart_keeps_the_counts_of_the_current_period`, and "a new process of the service keeps each address's
count" in `web/tests/sign-up.test.ts`.
