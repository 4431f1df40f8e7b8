# Under the generated systemd unit, a second recovery reused an incarnation

**Found by** a model that checked 0.5.0 against the specifications of the software around it. After two recoveries from one backup, both had the number 1, and a lost transaction ran again.

**Cause.** Only the running node recorded its incarnation, beside its key and its genesis file. The unit makes that directory read-only, and the failure was a warning.

**Fix.** `chain resume` records the number before it changes anything, or fails. A producer or a writer does not start in an incarnation that it cannot record, unless it already has blocks of it.
Without `record_directory`, the unit makes the directories of both lists writable, and keeps the configuration, the keys and the genesis file read-only.

**Cost.** A unit of 0.5.0 must be generated again before a recovery, and before a producer of a resumed chain is emptied.

**Test.** `recovery_that_cannot_be_recorded_is_refused_and_the_unit_can_record_it`, which was seen to fail without the fix.
