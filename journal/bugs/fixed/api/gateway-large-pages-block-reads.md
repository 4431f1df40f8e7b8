# Pages of large rows fail every read of a gateway

**Found by** a model that tested the gateways, and a model that stressed nodes with large data. 64 clients paged through rows of 16 KB. Another player's reads took 3.4 s, half of them failed, and the follower grew by 1 GiB.

**Cause.** The follower proved `limit + 1` rows, up to 16 MB, for a page of 256 KiB, in batches and queues that all reads shared.

**Fix.** Prover and verifier end a scan at the page's size. Scans have their own batches and flow, and small replies overtake large ones. In the same run the other player's median is now 4 ms, and the follower grows by 7 MiB.

**Cost.** A row subscription takes a round trip for each 256 KiB. A follower of 0.5.0 still proves whole scans.

**Test.** `follower_proves_little_more_of_large_rows_than_a_page_has`, seen failing without the fix.
