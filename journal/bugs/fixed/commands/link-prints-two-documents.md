# `account recover --link --json` prints two documents

**Found by** a model that tested the operator's tools. One that tested accounts saw that `--prepare --valid-from 30h` printed a link which expires before its transaction is valid.

**Cause.** The submission printed its result, and the command then printed the link. Nothing compared the two times.

**Fix.** `link` and `expiry_slot` are fields of the one result. The command refuses a link that would expire before `--valid-from`.

**Tests.** `prepared_grant_lists_a_recovery_key` failed to parse the output without the fix. `link_that_cannot_be_redeemed_replaces_no_key` checks the times.
