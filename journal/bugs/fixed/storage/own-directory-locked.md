# After an import from the archive, a node sometimes found its own directory locked

**Found by** a tester of the operator's tools. 2 to 4% of the starts of an empty follower failed.

**Cause.** The node closes and reopens its stores. A compiler process that had yet to `exec` shared the
descriptor, and so its lock.

**Fix.** The lock is released explicitly.

**Cost.** None.

**Test.** `an_inherited_descriptor_does_not_keep_the_lock`.
