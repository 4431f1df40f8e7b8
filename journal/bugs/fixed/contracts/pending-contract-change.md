# A pending resumption or deployment undid a later change

**Found by** a tester of the core.

**Symptom.** A command waited at a partitioned follower, and the operator repeated it elsewhere and went on. After the
partition, the old `contract resume` ended a later pause, and the old `contract deploy` brought back code that could
not read the newer rows.

**Cause.** Only changes of an account's own record had a base.

**Fix.** In protocol version 4 the account's revision counts its deployments and pauses, and `deploy` and `set_paused`
take a base with that count. They are separate from `revocation_count`, so pausing a contract for an upgrade makes no
prepared deployment or quota stale. A pause is never stale.

**Cost.** 32 bytes in such a transaction, a revision record for each contract, and two fields in the API.
[Earlier versions](../../limits/earlier-protocol-versions.md) keep the fault.

**Test.** `pending_deployment_or_resumption_undoes_no_later_one`,
`only_a_deployment_or_a_pause_makes_a_change_of_a_contract_stale`.
