# A retried prize repeats its transaction's leading calls in exports and the mirror

**Found by** a model that tested the mirror. A deposit of 100 in the transaction of an owed prize summed to 200 after the retry.

**Cause.** The retry's rows come from a copy of the first receipt, of which only the last call was left out.

**Fix.** No call of that transaction gets a row again. The copy keeps them, because `--action` selects events by any call. A receipt whose
leading call has hex is now also downloaded again.

**Test.** `export_consistency::retried_call_has_the_row_and_the_events_of_its_original_sender`, which failed without the fix.

**Cost.** None.
