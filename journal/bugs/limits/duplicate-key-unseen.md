# A second node with a producer's key can vote while the first one's votes are in no certificate

Status: a [stated limit](../../../docs/reference/limits.md). Release 0.4.0 (4ac163fe) has the expected-failure tests that show it.

**Found by** the developer of the [fix for duplicate keys](../fixed/consensus/duplicate-key-joins-mesh.md).

**Symptom.** With the first node cut off, or slower than the quorum, the second takes its connections and passes the
gate. The key then counts as one of the `f` faults.

**Cause.** The key is a producer's only identity.

**Attempts.** No fix is possible while a lost machine is replaced unaided. In run A the first machine dies at time
`t`, and an empty one starts with its key. That must vote by some time `u`, or `f` crashes and this loss halt the
chain for good. In run B the first machine lives, and its messages after `t` are delayed beyond `u`. Every other
node receives the same in both runs, so the second node votes in B too. The first cannot be silenced in time either:
its delayed votes are signed already, and a lease would make safety depend on clocks. Only an act of the operator
tells the runs apart, and [replacing the key](../../../docs/operations/epochs.md) is that act. Binding a key to an address
would break NAT and run A.

**Test.** `duplicate_key::known_issue_second_node_joins_while_the_first_is_cut_off`.
