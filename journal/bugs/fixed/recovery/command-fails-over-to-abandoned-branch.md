# A running export failed over to a node on an abandoned branch

**Found by** a tester of histories and exports.

**Symptom.** When the live node restarted, `export receipts` continued at a stale follower that a recovery had not
emptied. It exited 0 with abandoned transactions and none of the 5 final ones. `export table` had a credit without
its debit.

**Cause.** The Rust client compared only heights, and the abandoned branch was the longer one. The export compared
its last block's id only when it resumed.

**Fix.** The client remembers the final block of the node that it selected, and uses a node that is not ready only
if it has that block. That covers every command. A proxy can hide a change of node, so an export also checks each
block's parent, and its last block's id once more at the end. If every reachable node is stale from the start,
nothing tells the branches apart, and the answer is marked stale.

**Cost.** A read from a stale node takes up to three more requests, and an export one more.

**Test.** `reads::stale_node_of_another_branch_answers_no_read` in `crates/client`, and
`export_consistency::export_of_blocks_from_two_branches_fails`.
