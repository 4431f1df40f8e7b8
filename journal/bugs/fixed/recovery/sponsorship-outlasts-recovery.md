# A thief's sponsorship outlasted the account's recovery

**Found by** a tester of accounts and rights.

**Symptom.** A stolen key made a player a sponsor. The recovery role was then refused, and after the operator's
recovery the thief's own calls used up the player's allowance, so that the player could not even end the offer.

**Cause.** A recovery replaced only the keys, and roles could not recover sponsors, although any player can become one.

**Fix.** In protocol version 4 a recovery ends the offer. Letting a role recover a sponsor too
[was undone](../contracts/role-recovers-sponsor.md). An account's own change of keys keeps the offer.

**Cost.** A recovered sponsor must renew its offer. Only the operator can recover it.
[Earlier versions](../../limits/earlier-protocol-versions.md) keep the fault.

**Test.** `recovery_ends_a_sponsorship_from_version_4_on`, `recovery_reaches_only_plain_players`.
