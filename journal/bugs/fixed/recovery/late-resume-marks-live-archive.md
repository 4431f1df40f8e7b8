# A late `chain resume` marked the running chain's archive as abandoned for good

**Found by** a tester of the operator's tools. Restores succeeded at the height of the recovery, far below the
archive's end.

**Cause.** Nothing revoked a mark.

**Fix.** A writer on the live branch revokes the marks of its own packs, as [after a return to a
branch](return-to-abandoned-branch.md).

**Cost.** See there.

**Test.** `a_live_writer_undoes_a_late_recovery`.
