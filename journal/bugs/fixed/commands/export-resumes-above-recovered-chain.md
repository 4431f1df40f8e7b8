# An interrupted export cannot resume while a recovered chain is below its end

**Found by** a model that tested the exports. It failed with "the same command resumes" for as long as the lost blocks had taken.

**Cause.** Only another block at the saved height counted as a recovery, not the absence of one.

**Fix.** A ready node of a later incarnation below that height counts too, for blocks and tables.

**Test.** `export_consistency::exports_start_again_while_a_recovered_chain_is_below_their_height`, which failed without the fix.

**Cost.** One or two requests at a resumption.
