# The advice of `chain resume` did not say which objects to delete

**Found by** a tester of the operator's tools, by reading.

**Symptom.** To undo a recovery, the operator had to guess which objects in `abandoned/` the command had added. The
others are the only copies of earlier branches.

**Cause.** The text did not refer to the log, and a renewed mark was not logged.

**Fix.** Each added object is logged, and the text refers to those lines.

**Cost.** None.

**Test.** `archive_restore::chain_commands_protect_the_archived_blocks_and_name_what_they_abandon` follows the
advice.
