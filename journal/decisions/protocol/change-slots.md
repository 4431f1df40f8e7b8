# Each setting and key records the slot of its last change

**Problem.** Protocol version 4 ties a change to a digest of the account, eleven counters and 32 revoked keys, which the
commands and the TypeScript client each assemble after reading the account. Each counter was added for one way in which a
value can return to an earlier one, and two ways remained:
[limits signed in a batch](../../bugs/fixed/contracts/signed-limit-undoes-later-one.md) and
[dropped session keys](../../bugs/fixed/contracts/dropped-session-is-reinstated.md).

**Decision.** A change names the slot of a final block, and fails if something that it replaces or depends on changed
later. A slot never returns to an earlier value. A client appends 8 bytes, and reads no account. The digest's code stays
in `account_revision.rs` for chains of version 4. Each scenario in `account_bases.rs` now runs under both rules.

**Options that fell on paper.**

| Option | Problem |
|---|---|
| Derive the slot from the expiry, so that no argument is needed | Only `expiry − 600` is safe. With the usual lifetime, a second change of one setting then fails for four minutes |
| Take the slot from the signer's clock | A clock that is ahead hides the changes of the next seconds, silently. Only a stopped devnet uses it, where the clock is the chain's |
| Record the signer's slot instead of the block's, so that the later signature wins | It trusts two signers' views to be ordered, which a lagging node breaks. A deployment would also replace code that it was not checked against |
| One state key for each removed key | Players could grow the state without a bound. The record lists 32 keys, and one slot stands for all older ones, which errs towards stale |
| Compare a recovery only with recoveries | A pending recovery would again [reinstate a key that the owner revoked](../../bugs/fixed/contracts/recovery-reinstates-key.md). So the removal of one of its new keys still counts. A thief needs to know that key, and a ban stops even that |
| Record every creation | A batch that creates an account and sets its limits would fail, as it did with digests. Only a role's creation counts, and only against grants, so that they do not reach whoever took the name |

**Digests under version 5.** Refusing them would fail the changes that are pending at the switch, and every client of
0.4.0. They get both checks: the revision, and the slot `expiry − 600` for what that omits. Such a client's
second change of one key or setting within about four minutes fails as stale.

At first the revision stopped advancing at the switch, on the wrong assumption that nothing is signed before its lifetime
starts. `--prepare --valid-from` does that, and an independent review lifted a later ban and a later pause with
such files. The revision therefore advances under version 5 too.

**Differences in behaviour.** A pending grant no longer fails because an unrelated setting was restricted, which was a side
effect of a shared counter. A pending `remove_key` now fails after a renewal that was signed later.

**What failed.** At first `remove_key` compared with the block's slot like every other action. `signed_batch_replaces_a_session_key`
then left the old key in place: its addition, signed in the same batch, executed after the slot that the removal had
observed. A sign-out would lose the same race against a renewal. So a key also records what its signer observed, and a
removal compares with that.
