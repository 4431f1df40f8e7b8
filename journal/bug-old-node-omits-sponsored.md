# Beside a 0.2.0 node, the TypeScript client can miss what a sponsor has paid

Status: open.

**Found by** the developer who fixed [the totals](bug-typescript-totals-from-old-node.md), with scripted nodes. Behind a
proxy with nodes of 0.2.0 and of a later release, a sponsor's totals can be empty. `getAccountHistory` also takes a 0.2.0
node's page, which lacks sponsored transactions.

**Cause.** An empty page of 0.2.0 has the same fields and headers as one of 0.3.0.

**Attempt.** The client asks the URL for its status after an empty page of totals, but a proxy can pass that request to
another node. Refusing every such page would also refuse the right answers of 0.3.0.

**Test.** The known issue in `sdk/typescript/tests/outages.test.ts`.
