# A producer that ran through a recovery halted the resumed chain, even with a new network key

**Found by** a tester of recovery.

**Symptom.** A producer was paused or cut off while the others resumed from a backup. When it returned with a finalization of the
same epoch number and a higher view, they adopted that, and finality stopped until the recovery was repeated. No block was lost.
A producer that started with the old network key did the same, because no seed [answered it](../recovery/missed-producer-halts-resumed-chain.md).

**Cause.** The mesh checked only producer keys, and a certificate names no recovery.

**Fix.** Each side starts a mesh connection with one tag for each of its network keys, a digest of that key and its own producer
key, and sends them again when its keys change. The receiver checks every message against its current keys, and closes the
connection and drops the peer's datagrams if none is shared. The tags are a message of the control channel, which release 0.3.0
drops, so the handshake is unchanged and takes no further round trip. A peer without them is refused from protocol version 4 on.

With four producer processes, a paused producer and a starting one each halted the resumed chain before the fix (1 of 1 each), and
neither did with it (2 of 2 each). Nor did two of seven after an undone epoch (1 of 1). A rolling change of the key missed no slot of 39 (2 of 2), also with two producers of release 0.3.0.

**Rejected without being built.** Release 0.3.0 cannot join a mesh whose handshake includes the network key, and a rolling change
would close every such connection, which can cost a view and its draws. `chain resume` cannot skip all abandoned views, because
each needs a round of votes. Ignoring a finalization whose block nobody has would let producers replace a final block.
Staying outside the mesh after a seed's refusal [was undone](refusing-seed-halts-chain.md).

**Cost.** Producers without a shared network key no longer exchange votes, so replacing it in one step on running producers halts
the chain until a quorum has the new one. Each received message and each sent batch takes one SHA-256 digest for each key. The
proof depends on the framing of the pinned `commonware-p2p`. [Before version 4](../../limits/earlier-protocol-versions.md), a recovery
that involves release 0.3.0 still has to [move the consensus ports](../../../../docs/operations/backup.md#a-machine-that-missed-the-recovery).
A recovery that skips the documented change of the key is not protected. A tester started two missed producers of seven with an
unchanged key: each took the other as confirmation of its branch, and the five others stopped (4 of 4 runs, as with 0.3.0).

**Test.** `lost_disks::replaced_network_key_excludes_a_running_producer`, and the tests in `crates/consensus/src/mesh/key_proof.rs`.
