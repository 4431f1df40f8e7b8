# About one in 16 mistyped players' keys is accepted

Status: open.

**Found by** a review of the operator's safeguards.

**Symptom.** A key with one wrong digit, or another tool's secret key, passes if it happens to be a point of the
right subgroup. Nobody can sign for the account until it is recovered.

**Cause.** A bare Ed25519 public key has no redundancy beyond that.

**Attempts.** No check of the 32 bytes can tell such a point from a key that a browser generated. Requiring the
checksum or a proof, as for the operator's keys, would refuse every existing player's key. `KEY:PROOF` is accepted
for players too, and catches each mistyped digit.

**Test.** `public_key::tests::known_issue_mistyped_key_without_a_proof_is_accepted` is expected to fail.
