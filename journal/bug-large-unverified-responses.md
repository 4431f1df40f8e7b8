# A faulty peer can make a node buffer two responses of 256 MiB

Status: open.

**Found by:** a reviewer of the relay network.

**How it showed:** A scripted peer with the network key announces 200 MiB, and the node keeps reading. A faulty producer
can likewise occupy one core of a peer with messages that need decoding.

**Cause:** Only the certificate at the end of a response proves it, and the blocks that one certificate covers must fit
in one response.

**Attempts:** A smaller limit would keep nodes from catching up across runs that released versions have finalized.
Verifying blocks while they arrive needs another wire format, which 0.3.0 does not speak, and a faulty peer would use
the old one. Nothing was changed.

**Test:** `access::known_issue_faulty_peer_fills_a_large_buffer`.
