# After the producers' clocks stepped back, healthy nodes stayed stale for 30 s or without end

**Found by** a tester of the cluster under stress. A follower that was paused for 2 s every 20 s never
recovered.

**Cause.** The offset was forgiven only after 30 s in which no block was a second late.

**Fix.** A delay that appears at once, and that round trips and lag do not explain, is forgiven after 3 steady
seconds. One that grows gradually is forgiven by its minimum over 30 s, which short pauses do not restart.

**Cost.** After a step of more than 5 s, nodes are still stale for those 3 s.

**Test.** `clock_step_is_accepted_despite_repeated_pauses`,
`constant_delay_is_a_clock_step_unless_a_peer_is_ahead`, `slewed_clocks_are_accepted`.
