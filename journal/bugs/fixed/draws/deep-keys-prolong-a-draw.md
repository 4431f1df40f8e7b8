# A draw that reads deep keys stops finality for seconds

Status: fixed.

**Symptom.** A contract with the default draw limit stored 71 MB: 600 keys of 96 bytes, each below 736 inner nodes. After a restart of all nodes,
a draw that reserved 4.1 million fuel and read those keys made a voter read 7,592 pages. With 1.9 million fuel, which no contract's debt holds back,
it read 4,014. At 0.2 ms for each read, leader and voters need 3.0 s and 1.6 s together. Finality stopped for 7.8 s and 3.1 s on overloaded cores, with 0.1 ms
added to each read.

Not measured: the whole limit buys about 30,000 such reads, or 12 s. Keys of 256 bytes would pass the view's timeout of 20 s, and so cancel the slow outcome.

**Cause.** The draw limit assumes one read for each key. A path crosses an index page every few dozen levels, and its nodes cost a resource charge
but no fuel. Within a reservation, no charge ends a run. It recurs only while those pages are not cached.

**Fix.** A lookup ends with its key, index pages follow long paths, and under protocol version 5 the accesses after a draw pay fuel for the pages
that their keys can need in any tree. [The decision](../../../decisions/storage/pages-after-a-draw.md) has the options and the measurements.

**Tests.** `draw_reads_one_page_for_each_key`, which needed 368 reads for 40 keys, `pages_after_a_draw_cost_fuel_by_the_keys_alone_up_to_the_default_limit`,
`scan_over_removed_rows_reads_no_page_beyond_its_result` and `deepest_tree_fits_a_default_stack`.
