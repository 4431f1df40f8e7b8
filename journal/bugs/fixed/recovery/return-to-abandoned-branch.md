# A recovery that returned to an abandoned branch left the other one valid in the archive

**Found by** a tester of the operator's tools. The writer archived nothing more, and a restore succeeded on the
wrong branch.

**Cause.** The later slot always won, `chain resume` looked only above its height, and a mark was permanent.

**Fix.** `chain resume` marks every pack that is not of the chosen chain. A writer whose chain grows at the
current slot overrides the rule of slots, copies the packs of its branch back, and revokes their marks. Nodes
have no permission to delete, so a revocation is an empty object with a revision number. A writer whose chain
does not grow cannot mark such a pack again.

**Cost.** A writer lists `abandoned/` every 5 seconds. Release 0.3.0 ignores revocations, so its imports end at
such a mark.

**Test.** `a_recovery_can_return_to_an_abandoned_branch`.
