# An emptied producer stayed unready for minutes on a saturated machine

**Found by** the [audit with 21 producers](../../../reviews/audit-and-upgrades-of-0.5.0.md), at a load average of 240 on 32 cores.

**Symptom.** Fifteen emptied producers returned together. Those whose logs were read voted after about 12 s. Seven were not ready after 120 s,
because they still lacked old blocks. The slowest had fetched 381 of 1,021 blocks in two minutes, and fetched the rest in 17 s once the load had ended.

**Cause.** A backfill of 840,000 transactions took 1.9 s of processor time on its own thread, and 4.3 s on the packer's helpers. Those inherited the nice
value 10 from the thread that started them, and added 10 again. At 19 they had a seventieth of a replay thread's weight, instead of a tenth.

**Fix.** The value is relative to the main thread's.

**Gain.** At a load average of 60, a backfill of 400,000 transactions took 4 s instead of 5 s, in three alternating runs each. The gain on a saturated
machine is not measured, so this may not be the only cause. The backfill's work still grows with the chain, by about 8 µs for each transaction.

**Test.** `helper_of_a_background_thread_has_the_same_priority`.
