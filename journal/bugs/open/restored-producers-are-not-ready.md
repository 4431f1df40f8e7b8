# Restored and emptied producers can stay unready

Status: open. No fix was attempted. Models that audited release 0.5.0 found these.

**A sole producer** that is restored from a snapshot makes blocks, but fails readiness until one of its seeds answers, because a seed could have the earlier blocks. Removing `relay.seeds` ends that.
The test is `known_issue_sole_producer_that_is_restored_from_a_snapshot_is_ready_without_its_seeds`.

**On a saturated machine,** seven emptied producers of 21 were not ready after 120 s. A [fix of the packer's priority](../fixed/storage/packer-priority-lowered-twice.md) may not have been the only cause, and the run has passed only on an idle machine.
It depends on the machine, so it has no test: `scripts/audit run --producers 21 --faults change_producers_and_lose_disks`, beside other load.

**A fix without a test.** The halt after early votes that `find_unskippable_block` prevents has only unit tests. The simulations pass without it.
