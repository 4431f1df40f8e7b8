# A producer that led every second view packed and archived nothing for two minutes

**Found by** the audit's outage scenario in CI, on a change that no release had.

**Cause.** A leader deferred packing while it built, as a node that is behind does, which lets two packs wait. The packer polls once a second. A substitute that led every second view was building at each poll.
An exception for chains of one or two producers had covered only the same fault's first case.

**Fix.** A turn only pauses the packer: at most the newest four blocks wait, and none once they complete a pack. The exception is gone.

**Cost.** None.

**Test.** `endless_pause_delays_only_the_newest_blocks_of_an_incomplete_pack`, which was seen to fail with a deferral in place of the pause.
