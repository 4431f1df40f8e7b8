# A node panicked if its consensus port was in use for a moment

**Found by:** the promise audit, once.

**How it showed:** A restarted node panicked with `BindFailed`. What held the port is unknown.

**Cause:** The node tests the port at its start, but the mesh binds it only after recovery, and panics on any error.

**Fix:** The bind is repeated for 8 s while the address is in use, and logs the address.

**Cost:** None.

**Test:** `engine::mesh_waits_for_a_port_that_is_briefly_in_use`.
