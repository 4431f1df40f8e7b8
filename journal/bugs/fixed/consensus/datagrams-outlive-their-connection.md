# An excluded producer kept getting blocks, and a leader without TCP held its view

**Found by** a model that tested consensus in network namespaces.

**Symptom.** After the network key was replaced, a distant producer without it still received 140 KB of datagrams a second. Separately, a leader whose TCP was blocked stopped finality for 21 s
with a call above 512 KiB.

**Cause.** A session of datagrams outlived the connection that had admitted it. Only the delivery of a received message checked the key, and shards counted as signs of life although large messages take only TCP.

**Fix.** No datagram passes in either direction without an open connection on which the peer has proven a key. The excluded producer then received 0 bytes, and the blocked leader cost 1.2 s.

**Cost.** A producer that only UDP reaches counts as stopped, where it used to vote on small blocks. A silent connection closes after 3 s, so a block within that time can still wait that long.

**Test.** `links::tests::peer_without_a_connection_gets_no_datagram_and_is_not_heard`, which failed with the fix disabled, and `key_proof::tests::peer_is_refused_until_it_shares_a_key`.
