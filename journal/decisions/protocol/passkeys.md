# Passkeys and the index of keys

## Problem

A player's only full key was an Ed25519 secret, in a file or in a browser's storage. Clearing the browser lost the account, a second device needed the secret, and a name was
derived from the key because no node could find an account by its key.

## Keys

`PlayerKey` is a scheme byte and 32 bytes, and producers keep `PublicKey`, so a passkey cannot reach consensus. A compressed P-256 point has 33 bytes, of which the first is 2 or 3. Using that
byte as the scheme keeps every key id at 32 bytes, so `remove_key`, revocations and change slots keep their encodings. The two keys with one x coordinate share an id, and an account can have only one.

The operator cannot have a passkey, because its keys also sign a recovery of the chain, offline and with Ed25519.

## What a node verifies

The section numbers are those of Web Authentication Level 3. `aws-lc-rs` verifies. Tests sign with `p256`, with the audit's own arithmetic, and with Chromium's virtual authenticator.

| Question | Decision | Reason |
|---|---|---|
| Parse the client data as JSON? | No, compare a prefix (5.8.1.2) | A parser's treatment of duplicate members and escapes would become a consensus rule |
| Flags | UP and UV, BS only with BE, no AT, and ED exactly if bytes follow | 6.1 and 7.2. A passkey is a full key, so a touch without verification is not enough |
| High `s` | Refused | Authenticators produce either value, so the client negates it. Otherwise a relay could change a transaction's bytes |
| DER | The client converts it | One encoding |
| Origin and RP id | Not checked | The chain has no domain. The authenticator already binds a key to its own |
| Counter | Ignored | Synchronized passkeys report 0, and a transaction's id prevents a replay |

## Cost

`account_costs`, on one thread of a busy machine, three runs of a transfer:

| Key | Verification, µs | Build, µs | Bytes with the receipt | Fuel | Resource charge, µs |
|---|---|---|---|---|---|
| Ed25519, in a batch | 2.3, 2.4, 2.7 | 7.3 to 7.7 | 240 | 65,509 | 9 |
| Passkey | 68.0, 77.2, 78.0 | 7.0 to 8.2 | 418 | 269,069 | 115 |

ECDSA has no batch verification, so a signature costs thirty others. Each path needs its own bound:

| Path | Bound |
|---|---|
| A sender's rate | 100 µs of its allowance |
| An honest leader's block | The same 100 µs count as the sender's deferred work in scheduling |
| Replay of a dishonest leader's block | 200,000 fuel, which is 100 µs at the band's slowest rate. Such a block is no slower than one of slow contracts. A new block limit for signatures was not built: it needs a parameter and a second bucket for the same bound |
| Admission | A task of its own, with a sixteenth of the queue space and a quarter of one thread |

A forged signature pays nothing, so no price protects admission. With shared queues, 1,000 forgeries got every transaction of an ordinary request refused as `mempool_full` in
`flood_of_forged_passkey_signatures_fills_only_its_own_queue`. The separate task also charges admitted transactions to its budget, so by calculation a node admits about 3,200 passkey
transactions a second. Games use a passkey once for each session, and play with an Ed25519 session key.

## Finding an account

| Option | Result |
|---|---|
| An index in each node's files | Not built. It needs a scan of all accounts after each snapshot restore, and a gateway could not verify an answer |
| One state entry from key to account | Not built. Accounts already share keys, and whoever adds a key first would take it from its owner |
| **One empty state entry for each pair of full key and account** (chosen) | Snapshots, proofs and a gateway's range proofs work unchanged. Session keys are left out, so a sign-in adds no entry |

| Accounts | Genesis without the index, µs each | With it | Lookup, µs |
|---|---|---|---|
| 1,000 | 1.31, 1.33, 1.75 | 1.60, 2.02, 2.18 | 0.44 to 0.55 |
| 100,000 | 1.13, 1.44, 1.48 | 2.17, 2.43, 2.90 | 1.19 to 1.55 |

An upgrade that scanned all accounts would stall its block. At first an older account entered the index only with its next change of keys, so a lookup
wrongly omitted it, and the sign-up service could give its key a second account. Each block now indexes 1,024 accounts, and until the last one a lookup
is refused. A passkey's lookup is not, because adding one indexes its account. An operator's command for the backfill was rejected: a forgotten step would refuse lookups for ever.

An assertion has no public key, so the client recovers the two candidates from the signature and looks up both. Any account can add a key that it has seen, and so appear in the answer. The passkey's user
handle is therefore a salt and the hash of the salt and the name, and the client accepts only the account that matches. The specification advises against a handle that derives from a name, but an assertion already identifies
the account through its key. The salt keeps an authenticator from overwriting an earlier passkey of the account.

## Recovery

A player who has a second device removes the lost one. Otherwise a role with `can_recover` replaces the keys with a new Ed25519 key, which reaches the player in a link's fragment and which the page at once
replaces with a passkey. It needs no service. The link is a bearer secret, and stays in a mailbox.

| Option for its expiry | Result |
|---|---|
| A full key | The first design. An unused link controlled the account for ever |
| A time in the link that the page checks | Whoever has the link needs no page |
| A third kind of `KeyScope` | Every client's decoder of accounts changes |
| **A session key whose scope is `system:set_keys`** (chosen) | The encoding and the expiry exist. Only another account can install one, so a page cannot ask for it as a session |

## What remains

- A flood of forgeries at one node delays passkey sign-ins there, up to the API's limits for each client.
- Accounts that list a player's passkey lengthen the sign-in by one request for every 100 of them. The role that creates accounts bounds their number.
- Only Chromium has a virtual authenticator that the tests can drive. No real authenticator was tested.
