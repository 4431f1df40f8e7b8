# Paced streams made calls expire on distant links

**Found by** a tester of the fixes, before any release had it.

**Symptom.** With 4 producers 160 ms apart one way, no bandwidth cap and no fault, 21% of 4,000 calls a second
expired. Under 0.3.0 none did.

**Cause.** The rate was twice the recent block's bytes over a whole slot. A distant leader streams for only a part
of its slot, so blocks could not grow.

**Fix.** The pacing of fbe3ab4 is undone. In one run each, the tester's case then lost no call, with a p99 of 1.2 s,
against 37,215 of 160,000 with pacing.

**Cost.** The [backlog on thin links](thin-link-backlog-persists.md) returned, until a second attempt paced only after a stall.

**Test.** `distant_producers_carry_the_peak_load_with_and_without_a_halt`.
