# The set-up steps fail on the last producers

**Found by** a tester of the operator's tools, who ran `chain create` and the start on one machine after another, as the manual read.
Once a quorum ran, the command failed on the others (2 of 2 runs). Release 0.3.0 passed.

**Cause.** `chain create` now refuses a chain of which a seed has a block, because it cannot tell a late producer from one that has lost its disk.

**Fix.** The refusal is right, so the steps changed: run the command on every producer first, and start a late one without it. The
tester's runs passed in both ways. The changelog has the step.

**Cost.** A script that sets up one machine at a time needs two passes.

**Test.** `lost_disks::chain_is_not_created_or_resumed_over_known_final_blocks` shows the refusal.
