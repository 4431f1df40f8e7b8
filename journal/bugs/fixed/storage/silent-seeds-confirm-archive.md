# An empty node imported an abandoned branch when no seed answered or one S3 request failed

**Found by** a tester of the operator's tools and a tester of external failures. The node served the abandoned
blocks, and its certificates stopped restarting producers.

**Cause.** No answer and a failed read both meant that the whole archive was confirmed. One seed that agreed
also outweighed one that disagreed, and the last block confirmed those before a gap.

**Fix.** A starting node imports a linked range of blocks only up to one that a seed has, and none if a seed has
another. Read errors end the import. The explicit command needs no seed, but fails if one has another branch. A
first version asked once, so a follower that started together with its seeds skipped the archive; it asks for 15
seconds.

**Cost.** Without a running seed, a restore needs `blocks import --from-archive`, and the start takes 15 seconds
longer.

**Test.** `a_node_whose_seeds_do_not_answer_imports_nothing`,
`an_empty_node_imports_no_unmarked_branch_that_its_seeds_have_abandoned`. Two tests expected an import beside a
stopped seed, and use followers without seeds instead.
