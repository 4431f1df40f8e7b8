# Review of rows, indexes, the browser's store and public keys

A model that wrote none of this code read it, and then followed the guides and the upgrade steps of 0.5.0 on loopback devnets. The
review looked only for lost data and wrong answers. It used the release binary and pages of 0.4.0, a debug build of 0.5.0, and
Chromium with a persistent profile behind a proxy that dropped, repeated and falsely refused submissions.

## Findings

Each was reproduced on real processes, and has a test that failed before its fix.

| Finding | Cause | Fix and test |
|---|---|---|
| The command line of 0.4.0 deployed a project with the new SDK. On a node of 0.4.0 it exited 0, although a changed index kept its old order, and a table that had lacked `#[table]` became hashed and lost its rows. On a node of 0.5.0 the table's upgrade also took effect, before an error | Only the new command writes identities and checks hashing | The SDK builds only with a flag that the new command passes. `sdk_does_not_build_with_the_flags_of_release_0_4_0` |
| An index over `hero.level` kept its old order after `Deref for Hero` had changed | The text looks like a selection of fields | `derive(Data)` records whether a type on any path of fields has `Deref`; such an index has the module's identity. `field_that_deref_can_select_has_the_identity_of_its_module` |
| A row with a text of 300 bytes stopped the build of a new index, and could be neither replaced nor removed | Both first removed its entry, whose key the host refuses | An entry that cannot exist is not removed. `row_that_is_too_long_for_a_new_index_can_be_replaced_or_removed` |
| An open page of 0.4.0 reported `account_banned`, and the call ran after the ban had ended | A new page had imported it during the request, and resent it | Before its first resend, an imported call is checked against the old page's record of removals. `tabs.test.ts` |
| After a refusal whose hidden copy ran, a retry paid twice if a wallet had declined a `signAction` in between | The idempotency key stayed reserved | It is released. `retries.test.ts` |
| The same if the result of that `signAction` was discarded | Likewise | `sendAction` reports the signed transaction as pending, and both methods notice a copy that has run. `retries.test.ts` |

For the last one, sharing the key between a signed transaction and a later call was rejected, because two intended purchases would then get one receipt.

## What held

| Subject | Attempt | Result |
|---|---|---|
| Upgrade from 0.4.0 | 5,000 writes to a table with a listed and an unlisted index, and to a declared and an undeclared table with text keys. Then the contract was upgraded on the old node, then the node, then the protocol | Rows, index, views and export equalled a model |
| A forgotten step | The old SDK; its old version in `Cargo.toml`; no `#[table]`; no `ordered` on either table; a rollback to a module without the appended fields | All refused |
| Builds | `deploy` killed twice in mid-build, with a rollback in between; writes during a stopped and a running build; a version without the index; an exhausted quota, and allowance | Refused as `index_incomplete` until complete, then exact. This script, which includes the two rows above, made 65 comparisons |
| Pending deployments | 5 pairs of a changed, removed or restored index, the second replacing the first, beside writes | Exact order each time |
| Other declarations | Negative and optional defaults; tables in a library crate, with and without LTO; 104 hashed keys with empty texts, the bytes 0 and 1 and URL syntax, by key, prefix and page | Correct |
| Import | The game of 0.4.0 with a guest and a pending pack, and 20 pending transfers. The browser was killed before the upgrade, and 0.3 s after three new tabs had opened | The same guest and key; the pack and each transfer ran once, across the switch to protocol 5 |
| Faults | 278 purchases on four producers, 91 of them under protocol 4, with 51 reloads, 48 kills of the browser, 54 kills of the node in use and 95 clicks in a second tab. 114 had a refusal whose copy was forwarded | 277 were paid once; see below |
| Recovery | Under protocol 5, calls that were lost with their block, kept but uncollected, refused, and pending in an open page | Each was paid once |
| Mistyped keys | Every substitution, deletion, repetition and swap of one character in a hex and an `mcpk1…` key: 3,535 values in an account list beside 12,002 valid rows, 100 in each of five commands, and 2,387 in the client's parser and key actions | None accepted |
| Earlier reports | The 13 scripts that had reproduced bugs of contracts and tools in 0.4.0 | None shows its bug |

One purchase was paid twice, by two tabs, in a run that did not record whether the second click preceded the first call's return. A second run of
131 recorded that and had no such case. In 103 further rounds aimed at that moment, all 77 clicks before the return (by 11 ms or more)
paid once, and the 26 after it (by 3 ms or more) were second purchases. So it was probably a second purchase too.

## What remains

- `contract deploy --module` of 0.4.0 still deploys a module of the new SDK without the new checks. Only the upgrade step prevents that.
- A second `signAction` counts as another call. A program that discards the first after a refusal can pay twice, if a hidden copy of the refused one runs later.
- A hand-written `Clone` or `Data` can change an index unnoticed.

## Not covered

Scans and aliasing within one call were only read, apart from the earlier scripts and the project's own model test. Not tried: Firefox, except by the
project's tests; Safari; loss of power and a full disk; storage that releases before 0.4.0 wrote; a recovery under protocol 4 or of
several producers; sponsors and sessions under faults; proofs of hashed rows; mistyped keys in `genesis` and `epoch`; `--allow` of kinds other
than `unchecked-indexes`; an index that is incomplete after a draw; a contract with more than 1,024 deployments, whose history is cut.
