# Under protocol versions 1 and 2, a callee could use up the reservation of a draw

**Found by** a review of the code.

**Symptom.** With the tightest `max_cpu_us`, only the longer outcome ended as `cpu_exceeded`.

**Cause.** These versions do not renew a reservation at the draw.

**Fix.** Above the band's floor that outcome is the producer's choice, so a leader renews the reservation itself. If
the floor forbids that, it leaves the run out before the draw.

**Cost.** Such a run can be billed less than it measured, or expire.

**Test.** `callee_between_the_reservation_and_the_draw_cancels_no_loss`.
