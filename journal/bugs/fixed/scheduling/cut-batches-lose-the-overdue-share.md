# Overdue calls lost their share when a budget limited the block

**Found by** a model that overloaded a devnet with `--capacity 4000`, and read which calls its blocks took.

**Cause.** A batch began with 32 calls in the fair order, and only then had overdue ones. A budget that is released gradually cut each batch after about 24.

**Fix.** A batch's first groups are smaller, so any prefix has about the right shares. A sender's first overdue call needs no room.

**Test.** `overdue_calls_keep_their_share_when_every_batch_is_cut_short`.
