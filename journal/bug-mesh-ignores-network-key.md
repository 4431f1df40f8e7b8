# A producer that runs through a recovery can halt the resumed chain, even with a new network key

Status: open.

**Found by** a tester of recovery.

**Symptom.** A producer is paused or cut off while the others resume from a backup. When it returns with a finalization of the
same epoch number and a higher view, they adopt that, and finality stops until the recovery is repeated. No block is lost.

**Cause.** The mesh checks only producer keys, and a certificate names no recovery.

**Attempts.** A producer that starts [now asks its seeds first](bug-missed-producer-halts-resumed-chain.md). That does not cover
one that kept running, runs release 0.3.0, or starts while no seed answers, [with a replaced network key](bug-refusing-seed-halts-chain.md), or beside a seed or a producer of its own branch. With
the old network key, a node that probes it before its first handshake has ended also still stops with a conflict.

Three designs were rejected without being built. Release 0.3.0 cannot join a mesh whose handshake includes the network key, and a
fallback would admit the old producer again. `chain resume` cannot skip all abandoned views, because each needs a round of
votes. Ignoring a finalization whose block nobody has would let producers replace a final block.

[The recovery procedure](../docs/operations/backup.md#exclude-a-machine-that-you-cannot-reach) moves the consensus ports instead.

**Test.** `lost_disks::known_issue_replaced_network_key_excludes_a_running_producer`.
