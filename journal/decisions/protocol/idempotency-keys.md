# The salt is the idempotency key, and the id leaves out a call's terms

**Problem.** A client that gets a refusal cannot know whether another copy of the transaction is in transit or in a
cut-off node's pool. If it signs a replacement with another limit, sponsor or key, both can run. So it had to wait
for the expiry before it reported or replaced a refused call.

**Options.** Only the last was built; the others fell on paper.

| Design | Problem |
|---|---|
| A key field, and a second duplicate set of (sender, key, expiry) | The set needs its own commitment in headers and snapshots, the pool a second index, and history a second lookup, since a client cannot know which id ran. A random key adds 8 to 16 incompressible bytes to each entry |
| The id is a hash of sender, key and expiry | Any key of the sender can use up any of its ids. A stolen session key could cancel the pending `remove_key` that revokes it. And a payer could hand a merchant a signed transfer, and race it with a transfer of nothing under the id that the merchant watches |
| The same, with contract and action | It stops the first attack and not the second |
| **The id covers the sender, the call, the expiry and the salt** | A call that must be encoded anew for another ABI gets another id. The first copy can then run only if the contract is rolled back within its lifetime |

**Decision.** Format 3 starts with the fields that the id covers, and ends with the terms that a replacement may change:
`max_cpu_us`, the incarnation, the sponsor and the fingerprint. The signature covers all. The salt already is a
sender's free choice, so there is no new field and nothing to opt in to. The duplicate set, snapshots, history,
forwarding and the API's waits are keyed by id and needed no change. The incarnation is a term, so that signing a call
again after a recovery cannot repeat a copy that the recovery kept.

Copies of one call draw the same bytes in a given block, so choosing among them gives a producer nothing that a choice of
salts did not.

**What assumed one body for each id.** All three are in the mempool, and two new tests failed before their change:

- The spare copy held only signatures, and "the same keys" meant "the same transaction". After an epoch had made the
  first copy's limit invalid, an invalid replacement was answered `pending`.
- The cache of refused deployments refused the replacement with a sufficient limit.
- A pending id skipped the check of pending bills, also with another limit or sponsor.

The pool keeps running the first valid copy. If that one ends as `rejected`, the id is used up, and the client, which
then has a final receipt, starts a new call.

**Cost.** Format 3 is 5 bytes longer than format 2, and 7 longer than format 1, before compression: a call count and the
incarnation, which are equal in all entries of a chunk. In the pack test with uniform senders, a roll takes 140 bytes in
format 1 and in format 3. Its id needs a second hash, whose time was not measured.

**Room.** The call count precedes the calls, and the fingerprints come last, so several calls extend both lists. An
authorization starts with its scheme, so a second scheme can have another length.
