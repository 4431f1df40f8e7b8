# Exports by action omit the events of a call after a draw

**Found by** a model that tested the exports. `--action` of a prize found its receipts, but not its events, and nothing together with `--topic`.

**Cause.** Those filters looked only at the transaction's own calls.

**Fix.** They include the calls after a draw.

**Test.** `retried_call_has_the_row_and_the_events_of_its_original_sender`, which failed without the fix.

**Cost.** None.
