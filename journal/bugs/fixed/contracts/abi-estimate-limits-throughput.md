# The estimate of ABI parsing limited a game with many actions to about 40 calls a second

**Found by** a tester of the core. It came with [the fix of the unmetered comparison](unmetered-abi-check.md), and was in no release.

**Symptom.** After a compatible upgrade of a game with 100 actions and an ABI of 80 kB, 6,314 of 7,500 calls expired.

**Cause.** The leader counted the whole ABI for each action and fingerprint, although a voter parses a module once
for all of them. The first call of each action in each block so passed the light limit, and was booked to its sender.

**Fix.** The leader counts each module, and each pair of compared modules, once in a block. The first 64 ms of a
block count against no run.

**Cost.** Voters that have just started can need up to 64 ms more for a block.

**Test.** `calls_of_many_actions_of_a_large_abi_are_light`.
