# An export showed a retried payment only as failed

**Found by** a review of the history code; a tester of histories and exports reproduced it.

**Symptom.** `export receipts --contract ledger` had only the failed attempt, and the payment's event had the
retrier as its sender.

**Cause.** A retry's receipt has only the call's id, and rows took the transaction's contract and sender.

**Fix.** The export downloads the receipt of the transaction that drew, writes a second row of the call after the
retry's, and gives the events that transaction's sender, sponsor and action. With `--topic`, the action is compared
by the export and not by the node.

**Cost.** One request for each successful retry. The export fails, and names the call, if no node has the first
attempt's block.

**Test.** `export_consistency::retried_call_has_the_row_and_the_events_of_its_original_sender`.

**Follow-up.** A tester of the fixes found that this failed the exports of other contracts on a pruned node. An
export of events needs the first attempt only if it selects an event of the retry. An export of receipts always
does, because nothing else names the called contract; its error says to add a node with that block.
