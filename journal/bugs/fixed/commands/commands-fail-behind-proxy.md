# Behind a proxy, one restored follower failed exports, backups and lookups

**Found by** a tester of the clients.

**Symptom.** With one of three followers restored from a snapshot, 9 of 9 exports failed with "no node provides
block 2".

**Cause.** The Rust client asked each URL once, as the TypeScript client had.

**Fix.** It repeats a request that gets `history_unavailable` or `state_unavailable` up to 32 times for each URL,
and likewise the search for the first stored height.
A tester of that fix found four relatives, which are repeated too: a cut page of a history, that of an export by topic,
and a page of headers. Totals failed because a status request before each page made a round robin over two followers
select the same one, so the release is checked once.

**Cost.** Data that no node has takes 32 requests for each URL.

**Test.** `history_behind_a_round_robin_proxy_comes_from_the_node_with_the_earliest_blocks` and
`missing_history_is_requested_from_the_other_nodes_behind_a_url`.
