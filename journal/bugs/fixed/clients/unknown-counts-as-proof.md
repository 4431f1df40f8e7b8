# After a recovery, the TypeScript client calls an executed payment safe to repeat

**Found by** a model that tested the clients. A back end resubmitted 500 executed transfers after a recovery, at a follower that
read them from a slow archive. Over 300 failed as `wrong_incarnation`, and were paid again.

**Cause.** Two mistakes met. `POST /v1/transactions` dropped the error of a full lookup queue, and answered `unknown` as if it had
searched. The client took `unknown` for an earlier incarnation as proof that no block has the transaction.

**Fix.** The node gives that error to every result that is neither decided nor pending. The client concludes nothing from `unknown`,
so it is also safe with nodes of 0.5.0. Where it only polls a stored transaction of an earlier incarnation, it now sends it: no copy can
run, and a node refuses it only if its state shows that none has. The Python and C# clients crashed on `unknown` without an error, which no
socket sends, and now go to the next node.

**Test.** `slow_reads::submission_whose_lookup_is_refused_has_the_error`, and the conformance case
`test_node_that_has_not_searched_proves_nothing_after_a_recovery` for three clients. All failed without the fix. The Rust client was right, and
`refusal_is_reported_only_if_no_copy_can_have_been_admitted` now has both answers. A test in `outages.test.ts` asserted the wrong conclusion, and was replaced.

**Cost.** One more request for each stored transaction that a recovery has abandoned.
