# A dishonest producer can end any run as `time_exceeded` after its draw

Status: a [stated limit](../../../docs/reference/limits.md). Release 0.4.0 (4ac163fe) has the expected-failure tests that show it.

**Found by** a review of the promises.

**Symptom.** A block that stops a fast run at its first safepoint is valid.

**Cause.** No verdict may depend on a clock, so no validator can check the time.

**Attempts.** Protocol version 2 forbade the outcome for some runs. An honest leader then had to drop a slow run
after its draw, which let players cancel losses.

**Why no fix is possible.** An honest leader whose machine stalls after a draw, and a dishonest one that dislikes the
draw, can produce the same bytes, so every rule accepts both blocks or neither. If it accepts neither, both leaders
leave the transaction out, and that block equals the one of a leader that never received it. Either way the producer
has seen the draw and cancelled it, which follows from the requirement that the producer samples the randomness. The
outcome adds only a bill, which stays within the ceiling of the fuel or the resource charge, as any measurement may.
Making it free would let a player use each leader's time limit for nothing. A game takes this power from the producer
of the first block by [revealing later](../../../docs/guide/contracts.md#randomness).

**Protocol version 5** takes the second branch: honest leaders no longer end such a run, so `time_exceeded` is invalid there within a
reservation. A dishonest producer can still leave the transaction out, or end it at a safepoint before its draw.

**Test.** `no_producer_may_end_an_action_within_its_reservation_after_its_draw`.
