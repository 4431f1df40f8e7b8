# Under a flood of small rejections, a large overflow got no receipt

**Found by** a tester of accounts and rights.

**Symptom.** It expired while 31,000 small rejections became final.

**Cause.** The first rejection that did not fit took the block's one exemption, however small it was.

**Fix.** Leaders keep the exemption for a rejection above a sixteenth of the share. Keeping it for those above the
whole share would starve the ones in between. A flood of large rejections still competes for it, since unpaid work
must stay bounded.

**Cost.** None.

**Test.** `small_rejections_leave_the_exemption_to_a_large_one`.
