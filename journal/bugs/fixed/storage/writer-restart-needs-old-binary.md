# A writer could not restart itself once its binary was replaced

**Found by** a tester of the operator's tools. The node logged `cannot restart` and exited with 1.

**Cause.** It looked up its executable at the restart, when Linux names the deleted file.

**Fix.** It looks up the path at its start, and so restarts with the new binary, as a supervisor would.

**Cost.** A writer can switch to an installed binary before the operator restarts it.

**Test.** `archive_restore::a_writer_restarts_after_its_binary_was_replaced`.
