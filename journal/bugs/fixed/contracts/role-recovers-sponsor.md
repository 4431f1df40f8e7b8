# A recovery role could take over a sponsor

**Found by** reading 041e070, the fix for [a thief's sponsorship](../recovery/sponsorship-outlasts-recovery.md).

**Symptom.** Under protocol version 4, a role could replace the keys of a sponsor whose allowance was within its limit.
Release 0.3.0 promises that it cannot, and an upgrade step stood in for that promise.

**Cause.** That fix removed the check, so that a thief could not obstruct a recovery by making the account a sponsor.

**Fix.** The check applies under every version. The operator's recovery still ends the offer.

**Cost.** As in 0.3.0, only the operator can recover an account that a thief has made a sponsor. The chain cannot tell
that offer from a real one.

**Test.** `recovery_reaches_only_plain_players`, under versions 3 and 4.
