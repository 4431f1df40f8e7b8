# `chain resume` left the chain halted if a journal was ahead of its block log

**Found by:** a tester of storage.

**How it showed:** After the documented recovery, every leader declined for ever because its parent block was missing.
The survivor had lagged by three blocks.

**Cause:** Its journal held a finalization of a block that no node had. The poll spread it, and it became every engine's
floor.

**Fix:** The command deletes the record, then the journals of all epochs, and then writes the new record, so an
interruption leaves a lost disk. It refuses if a seed knows a later final block, and the manual stops every node first,
because a running one can hold such a certificate in memory. Keeping the votes whose blocks are stored was rejected: it
could revive a block that the command has just declared abandoned.

A tester of that fix noticed that a journal can hold the only certificate of a block that the survivor has stored. A
producer therefore applies its journal's finalizations at its start, even if its gate never opens
(`survivor_reports_the_certificates_of_its_journal_while_the_chain_is_halted`).

**Cost:** None.

**Test:** `lost_disks::chain_resumes_from_a_copy_whose_journal_is_ahead_of_its_blocks`.
