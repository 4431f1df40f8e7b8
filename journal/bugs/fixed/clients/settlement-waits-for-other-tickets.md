# The wait for one settlement hangs on another contract's ticket

**Found by** a model that tested the clients, with a transaction that committed tickets in a paused and a running contract.

**Cause.** `waitForSettlement` waited for all tickets, and then selected one.

**Fix.** It selects the ticket first. The other clients have no such method.

**Test.** In `scripted-nodes.test.ts`, "the wait for a settlement ignores…". It failed without the fix.

**Cost.** None.
