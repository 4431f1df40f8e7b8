# Refusing an operator's mistakes before they are sent

## Problem

The chain accepted four kinds of valid action that nobody could undo: an epoch whose quorum was not running, a mistyped
operator key, a secret pasted as a public key, and a prepared transaction that reinstated a revoked key (FAULTS B6, B8, C5).
Protocol version 1 cannot change, so the checks are in the commands. They sit in one place, `cli/src/preflight`, through
which every sent, prepared and submitted system action passes, so `contract call system …` and `tx submit` get them too.

## Keys

A key and a secret are both 64 hex digits. The figures are probabilities, not measurements.

| Option | A mistyped key passes | A secret passes | Cost |
|---|---|---|---|
| Decompress the point | 1/2 | 1/2 | |
| Require prime order | 1/16 | 1/16 | One scalar multiplication |
| Generate only secrets that are not such points | | Never, for a generated secret | 0.09 bits |
| `key generate` prints `KEY:PROOF`, and the operator needs it | Never | Never | Breaks scripts that use the output as a key |
| A 10-bit checksum built into generated keys, and `--proof` for others | Never for one digit; otherwise 1/16,384 | Never, for a generated secret | About 1,200 key derivations |

I built `KEY:PROOF` as the default first. Our own installation test then failed, because it searches the genesis for the printed
key, and a script that passes `public_key` from `--json` to `genesis create` would have failed too. The checksum keeps both working.
The proof remains for keys from elsewhere, and for producer records, whose seed key has no other check.

A player's bare key gets only the point check, because browsers generate keys without the checksum, and the operator can
recover a player. So one in 16 mistyped player keys passes, and so does one in 16 foreign secrets whose public key the
command does not know. `account import --skip-invalid` would have published a sixteenth of a column of secrets, so a mostly
invalid column is refused whole.

## Live producers

Recent blocks are not evidence: a producer killed a second ago made one of them. The command watches new blocks, skips the
two that can be in flight, and stops as soon as a quorum has shown itself. Headers are enough for that, so it works against
nodes of the first release (tried with its binary). A new producer and a protocol version leave no trace in blocks, so they
need the node's own status. That does not show that a new producer can reach the consensus port.

For parameters I considered refusing any change by a factor of ten. It would refuse legitimate steps such as a capacity of
6,000 to 100,000, and pass two steps of nine. Absolute limits, applied only to a problem that the change introduces, do neither.

## Stale files

The file records the state that the action overwrites, and `tx submit` compares it after the wait for `--valid-from`. The
record is outside the signature: removing it makes the file stale, and editing it is not a slip. Under version 1 a change
that lands between the comparison and the block is still overwritten; version 2's `change_epoch` closes that for epochs.

## The client

One `ChainView` per client holds the chain id and the highest height seen, and sends both with each read. A node of the first
release ignores them, so the client checks a node's status before failing over to it. A refusal ends a submission only if no
earlier request can have been admitted: before, `pending` at one node followed by `allowance_exceeded` at the next was
reported as refused. A final transaction whose receipt had been pruned was reported as refused too.
