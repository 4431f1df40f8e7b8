# `chain create` on emptied producers replaced final blocks

**Found by:** a reviewer; a tester of the operator's tools reproduced it.

**How it showed:** With the only follower paused, four emptied producers ran `chain create` again, made another block 5
and stayed ready.

**Cause:** The command checked only that the block log was empty.

**Fix:** It appends the chain id to a file beside the producer's key, which outlives the data directory. It refuses if
that file lists the chain, if the directory holds votes, or if a seed or the archive has a block. It can be repeated
until the first start. A launch from a genesis that is over 10 s old also waits for the survey of other nodes. A limit
on the age of the genesis was rejected: it misses a young chain and blocks a late launch. A machine that is rebuilt with
only its key, and that reaches no node with a block, sees exactly what it saw at the launch, so there the command
remains the operator's word.

**Cost:** The command must be able to write beside the key. Such a launch takes 4 s longer. A tester of the fix
found that chains of 0.3.0 lacked the file, so a producer that starts with blocks adds it. Under the systemd unit it
cannot, and logs a warning; the upgrade has that step.

**Test:** `lost_disks::chain_is_not_created_or_resumed_over_known_final_blocks`,
`chain_is_not_created_over_archived_blocks` and `launch_from_an_old_genesis_waits_for_the_survey`.
