# A new `[archive]` section deleted the blocks below a gap

**Found by** a model that tested the operator's tools of 0.5.0. It gave the one node with the oldest blocks an archive, to save them. The node deleted them at its start and uploaded none.

**Cause.** A writer has a budget by default, and a history with a budget dropped its detached blocks when it was opened. Only the latest range was ever uploaded or compared with the archive.
By reading, a writer that kept every block also did not upload the packs that it backfilled.

**Fix.** Opening a history deletes no block. Uploads, the scrubber, repairs and pruning go through all ranges, and a detached pack is removed only after its archived copy was read back.

A model that reviewed this fix found that the writer could not read such a pack after pruning it, if the gap was longer than a day of seeds. It now records the pack's last id first
(`writer_reads_a_pruned_earlier_range_that_no_seed_links`, seen to fail without that). Another node links those packs only through the seeds of a snapshot, as below any gap in an archive.

**Cost.** The archive takes no pack that lacks its last blocks, so up to 127 blocks below each gap stay on the writer's disk, beyond its budget.

**Tests.** `new_writer_deletes_no_earlier_block_that_the_archive_lacks`, `budget_removes_the_oldest_blocks_first` and
`writer_that_keeps_every_block_uploads_what_it_backfills_and_a_reader_copies_it`. The first two and the simulation `new_writer_archives_the_blocks_below_its_gap` were seen to fail with the deletion put back. The tester's script no longer shows the bug.
