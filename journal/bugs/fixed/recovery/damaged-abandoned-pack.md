# A damaged pack of an abandoned branch stopped the recovery and all archiving

**Found by** the developer of the archive, by reading the code. `chain resume` failed for as long as the pack
existed.

**Cause.** The copy in `abandoned/` had to pass its checksums, which the original did not.

**Fix.** A damaged copy is accepted if the original is damaged too.

**Cost.** None.

**Test.** `a_damaged_abandoned_pack_stops_neither_a_recovery_nor_archiving`.
