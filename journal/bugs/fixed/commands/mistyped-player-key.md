# About one in 16 mistyped players' keys is accepted

Status: fixed.

**Found by** a review of the operator's safeguards.

**Symptom.** A key with one wrong digit, or another tool's secret key, passes if it happens to be a point of the
right subgroup. Nobody can sign for the account until it is recovered.

**Cause.** A bare Ed25519 public key has no redundancy beyond that.

**Attempt.** The check of the operator's keys, which needs a checksum or a proof, was run on 10,000 correct Ed25519 keys.
It refused 9,992, so no list of existing players could be imported.

**Why the 32 bytes do not suffice.** A mistyped value that passes is a point of prime order, and so the public key of some
secret scalar. Generated keys are spread evenly over these points. A command that gets only the 32 bytes thus gets the same
input from a typing error as from another player's correct key, and refuses both or neither: it catches the remaining
errors only at the rate at which it refuses correct keys. It needs more input, and `KEY:PROOF` is that. It is accepted for
players too, and catches each mistyped digit.

**Fix.** Every key in an option or a list needs a check, not only the operator's. A key without the built-in checksum
is written in bech32m as `mcpk1…`, and a program can declare with `hex:` that nobody typed it. Printing bech32m for all keys
would have been simpler, but would have broken each script that copies the output of `key generate` into JSON, with no
gain: those keys already detect every mistyped digit. The arguments of a raw system action stay hex.

**Test.** `mistyped_key_without_a_proof_is_refused` tries every substitution and omission of one character.
