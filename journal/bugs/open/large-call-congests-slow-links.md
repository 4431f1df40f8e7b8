# One large call congests links of 2 Mbit/s

Status: open. The links have a fiftieth of the minimum hardware's bandwidth.

**Found by** a model that tested consensus on shaped links.

**Symptom.** With release 0.5.0, one call of 560 KB was still pending after 110 s, and 30 to 48 of 220 slots had a block. The simulation misses 42 slots, where the three copies of its block need 14.

**Cause.** Its holder forwards it to each coming leader. A copy is valid for one view and arrives after it, so the holder sends another. Only the assumed link rate limits that, and nothing counts the copies that are still queued.

**Not tried.** A leader could keep a late copy for its next turn, and a holder could wait until its last copy has left the socket.

**Test.** `thin_links::known_issue_one_large_call_delays_only_its_own_block_at_2_mbit`.
