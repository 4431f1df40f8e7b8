# A role's holder could make each reduction of the role stale

**Found by** a tester of accounts and rights.

**Symptom.** The operator prepared a smaller role. The holder ended a sponsorship that it did not have, `tx submit`
refused the file, and the holder kept its rights.

**Cause.** A regression of the [account bases](../storage/revocation-restores-base.md): every new role counted as a grant,
and so depended on the keys and the `revocation_count`, which the holder can change.

**Fix.** A role that adds no right and raises no limit is a restriction. Ending an absent offer still counts as a
revocation, because that cancels a pending offer.

**Cost.** None. A change that removes one right and adds another is still a grant.

**Test.** `holder_cannot_make_a_reduction_of_its_role_stale`.
