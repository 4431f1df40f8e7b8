# A second tab paid again after the first tab had replaced its transaction

**Found by** a tester of the clients' fixes. The second tab passed `error.transaction` to `submitTransaction`, got a
failure that the guide calls safe to repeat, and called again. The first tab's replacement had executed too: 3 of 10
trials in Chromium.

**Cause.** Only the calling client knew that a replacement would follow. The others took the first transaction's
outcome for that of the call.

**Fix.** A call's entry in the storage names the transaction that it may replace, and a link leads from the replaced id
to the replacement. Another client that sees the failure waits for the link or the call's end. `submitTransaction`
follows the link, and a watcher omits the failure. A bounded wait alone is unsafe, because a frozen tab can replace its
transaction later. So after 5 s the waiting client removes the name, and the first tab then reports the failure too.

**Cost.** The failure of a closed tab's repeated call is reported 6 s later. A link stays stored until a later
replacement finds it older than a day, or beyond 500,000 characters of newer links. The removal of the name assumes that
a write to `localStorage` reaches another tab within half a second.

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "if the first tab's estimated transaction".
