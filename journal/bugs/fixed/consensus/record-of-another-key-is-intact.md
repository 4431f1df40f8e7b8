# A data directory that ran under another key counted as an intact disk

**Found by** a model that tested the operator's procedures.

**Symptom.** Two standbys were switched off, and later got the keys of two lost producers. With the other two producers empty, the chain continued at the standbys' old height without `chain resume`, and replaced final blocks.

**Cause.** The voting record did not name its key. A standby's record says that its own key has signed nothing, and was read as saying that of the producer's.

**Fix.** The file `owner` beside the record names the key, and the producer name that it last had. Under another key the disk is lost, unless that key has the same name, as after the documented replacement of a key.
Without that exception, replacing the key of a chain's only producer would halt it. Release 0.5.0 ignores the file.

**What remains.** A record of 0.5.0 belongs to the first key that 0.6.0 runs with. A retired disk that gets its own successor's key looks like the documented replacement, so `f + 1` such disks are an undetectable rollback.

**Cost.** One sync when the key or the name changes. A sole producer that changes its name and its key in one epoch needs `chain resume`.

**Test.** `damaged_files::disk_of_a_standby_is_lost_under_a_producers_key`, which failed with the fix disabled, and `disk_stays_intact_under_the_key_that_replaces_its_producers`.
