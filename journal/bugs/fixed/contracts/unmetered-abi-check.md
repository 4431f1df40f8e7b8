# The ABI comparison cost an honest leader its view

**Found by** a tester of contract execution.

**Symptom.** 28 calls with old fingerprints of 500 kB ABIs cost 2 or 3 views, unpaid.

**Cause.** Simulations filled only the leader's cache. Each voter then parsed the modules, and formatted a report of
every difference only to test whether it was empty.

**Fix.** The comparison stops at the first difference and formats nothing. The leader counts 30 ns for each byte
that a voter with empty caches would parse, until an entry of the block has made that check.

**Cost.** Once a block has needed [about 2 MB of ABIs](abi-estimate-limits-throughput.md), the first call of another contract
with over 65 kB of them needs the heavy lane.

**Test.** `leader_counts_a_cached_comparison_once_in_each_block`.
