# A draw that reads deep keys stops finality for seconds

Status: open.

**Symptom.** A contract with the default draw limit stored 71 MB: 600 keys of 96 bytes, each below 736 inner nodes. After a restart of all nodes,
a draw that reserved 4.1 million fuel and read those keys made a voter read 7,592 pages. With 1.9 million fuel, which no contract's debt holds back,
it read 4,014. At 0.2 ms for each read, leader and voters need 3.0 s and 1.6 s together. Finality stopped for 7.8 s and 3.1 s on overloaded cores, with 0.1 ms
added to each read.

Not measured: the whole limit buys about 30,000 such reads, or 12 s. Keys of 256 bytes would pass the view's timeout of 20 s, and so cancel the slow outcome.

**Cause.** The draw limit assumes one read for each key. A path crosses an index page every few dozen levels, and its nodes cost a resource charge
but no fuel. Within a reservation, no charge ends a run. It recurs only while those pages are not cached.

**Attempts.** None. A budget for path nodes after the draw could be reached by only one outcome. Pages that bound a path's reads, or a limit on the
depth of a key when it is written, would not depend on it.

**Test.** `known_issue_draw_reads_one_page_for_each_key` is expected to fail, with 368 reads for 40 keys.
