# An old status could end a view that had drawn

**Found by** a model that reviewed the design of 0.5.0. It was not shown on processes.

**Symptom.** A `NotVoting`, or any status of the previous epoch, could arrive after `Ready`, and make voters give up a leader that had begun its block.

**Cause.** A status takes both UDP and TCP, without a number. The delay of the slower copy depends on the leader's queue, and so on its draws.

**Fix.** A status has an index and its process's start time, and one that another has overtaken is dropped. Release 0.5.0 cannot read that, so a peer that sends none gets the old kind too.

**Cost.** 9 bytes in each status, and two statuses instead of one to a producer of 0.5.0.

**Test.** `status::tests::overtaken_status_is_dropped_unless_its_sender_has_restarted_or_was_downgraded`. It failed with the fix disabled.
