# One damaged local pack stopped all archiving and pruning

**Found by** a tester of the operator's tools. The node blamed the archive's intact copy every 30 seconds.

**Cause.** Any corruption during the comparison was attributed to the archive, and a failing removal had
priority over all uploads.

**Fix.** The node checks its own copy and rewrites it from the archive. If that fails, the error names the local
file, and later packs are uploaded all the same.
A tester of the fix showed that a `read_only` node repaired a pack only before pruning it, so a failed read
requests the repair too.

**Cost.** Each failed attempt reads the local pack once more.

**Test.** `a_read_only_node_repairs_a_pack_after_a_failed_read`,
`a_damaged_local_pack_is_repaired_from_the_archive`,
`a_damaged_local_pack_without_a_copy_is_named_and_stops_no_upload`.
