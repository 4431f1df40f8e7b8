# One store in the browser

## The problem

Release 0.4.0 kept each pending call and each guest's key twice: in `localStorage`, which tabs read at once, and in IndexedDB, whose
writes can be awaited. It used four databases. Neither copy was the authority, so markers, tombstones and timers of 1, 3, 6 and 10 s
decided which was newer. Each fix added a case, and three bugs could not be fixed at all:
[a call without a backup](../../bugs/fixed/clients/call-sent-without-backup.md),
[a key that returned](../../bugs/fixed/clients/cleared-guest-key-returns.md) and
[a lost removal](../../bugs/fixed/clients/queued-removal-lost.md). Probes found three more. A key counted as saved after a refused
download, two tabs created two accounts, and a deletion of the databases hung every call.

## The design

IndexedDB is the only store, and each decision is one of its transactions.

| Question | Before | Now |
|---|---|---|
| Has another tab made this call? | A claim that lasted 10 s, then `localStorage` | A call registers first. Storing a transaction checks for, and marks, the identical calls |
| May the refusal of the sole copy be reported? | For 3 s, while other tabs waited 6 s | Yes if the record is removed before another tab has marked it as shared |
| May a failed transaction be replaced? | A flag and a wait of 1 s for its propagation | Yes if the flag is still set when the replacement is stored |
| Which guest's key is the newer? | Two copies, a public key and a list of removals | There is one |

Two waits remain, and decide no outcome's truth. Another tab resends after 3 s, so that a refusal usually precedes its mark, and ends
the right to a replacement after 5 s. The option `storage` and the default outside a page use the same code on a plain object.

## Options

These were compared by going through the failure cases.

| Option | Why not |
|---|---|
| Tombstones of finished calls, in place of registrations | They need pruning, and leave a trace of each player on a shared device |
| Return an outcome before its removal is written | A reload aborts a queued transaction, and there is no second store for a marker |
| Return it after the removal's sync | [Tried earlier](../../bugs/fixed/clients/collected-transaction-pending-again.md): a reload during a slow sync paid twice |
| **Return it when a removal with `relaxed` durability commits, and sync afterwards** | Chosen. The wait involves no disk |
| Compare-and-swap through `add`, so that no transaction waits for a page's script | It needs version keys that are never reused. Only registration, removal and reads avoid the script; a dialog within the other transactions' millisecond fails other tabs' calls as `storage_failed` |
| `showSaveFilePicker` as evidence of a saved key | It needs a secure origin, and Firefox lacks it. The player chooses the downloaded file instead |
| Deleting the old databases after the import | An open page of 0.4.0 blocks the deletion, and with it every later `open`. Only their records are removed |

## The import

The import commits to the new store before it removes its source, and remembers each imported id and public key, because a crash can
undo a removal from `localStorage`. Where the two old copies have different keys and neither proves a removal, the game keeps both. The
old state `saved` is dropped, since it shows only that a download had started.

## Results

A script let the pages of 0.4.0 create a guest and store a purchase, killed Chromium, and opened the new pages in the same profile. They
had the same guest, and the purchase executed once. It then killed Chromium right after a call had returned, and repeated the call: the
client of 0.4.0 answered `transaction_pending` in 4 of 6 runs, and the new one in none of 6.

The code did not shrink. The client's outbox and storage had 922 lines and have 1,300, which include the import (118) and the retry by
idempotency key. The game's key code had 434 lines and has 475, of which 112 are the import. The constants for the exclusive time, the
claims' lifetime and timeout, the storage's round trip, the removal records' lifetime and two lists of removed keys are gone.
