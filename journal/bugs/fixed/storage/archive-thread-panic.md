# A panic silently ended packing or archiving

**Found by** a tester, by reading the code. No trigger is known.

**Cause.** The threads are detached.

**Fix.** A panic is a failed step, which is logged, counted and repeated.

**Cost.** None.

**Test.** `a_thread_continues_after_a_panic`.
