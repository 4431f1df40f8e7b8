# A block that fills the voters' links cancels its draws

**What happens.** A loss is followed by a large receipt, or by many later calls. The block fills a voter's downlink, or the uplinks of the
voters that relay it, and their status messages wait behind it. That voter then counts more than `f` producers as silent and gives the view
up as `peer_votes`, about 430 ms after the draw, although the leader is sending.

**Tests.** In the simulation, `burst_between_regions_cancels_no_draw` (100 Mbit/s, 4 MB after a loss) cancelled 3 losses and no win in 16 flips.
`large_receipt_on_thin_downlinks_cancels_no_draw` (TCP only, two of four producers at 3 Mbit/s) cancelled 4 losses and no win.
A simulated link has one unlimited queue and no congestion control, so a real link needs a deep buffer to show it. It has not been reproduced on one.

**Fix.** A producer gives no view up for silence while no quorum is reachable, since no view could be nullified then anyway (`18d0f7c2`). No release had this bug.
