# A prepared `epoch deal` replaces draw keys without `--replace`

**Found by** a model that tested the operator's tools.

**Symptom.** `epoch schedule` dealt keys between the preparation and the submission of `epoch deal`. The file then replaced the keys in use.

**Cause.** A prepared `set_draw_keys` recorded no state.

**Fix.** It records `has_draw_keys`, and `tx submit` refuses it once that has changed. A file of 0.5.0 must be prepared again.

**Test.** `upgrade_at_a_later_height_names_the_command_that_deals`. Without the fix, the file passed the check of its state.
