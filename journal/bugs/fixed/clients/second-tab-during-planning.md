# A second tab paid again if its call was still being planned while the first executed

**Found by** a tester of the clients. During an 11 s halt, 5 to 15 of 20 players paid twice. After the fix, none.

**Cause.** A call looked for stored duplicates at its start and before sending. A transaction that was stored and
removed in between left no trace.

**Fix.** Each call registers itself in the storage before its first request. Whoever removes an executed transaction
leaves it for the identical calls of other clients, which then throw `PendingTransactionError`. A lease was rejected
because a frozen tab outlives it, and a record of all recent transactions because it stays on a shared device.

**Cost.** Two more storage writes for each call. A tab that is closed during a call which never executes leaves a hash,
which a call removes a day later.

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "does not repeat a call that executed while its own was being
signed".
