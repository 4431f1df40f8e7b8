# A change of parent delays a follower's blocks, and causes another change

**Found by** a model that ran four regions at 80,000 calls a second. A follower moved between two near producers, and its next two blocks were 700 ms late. 2.5 s later it moved to a producer 160 ms away, and its players waited up to 5 s.

**Cause.** A new parent repeated the last 1 to 1.5 s of its stream, up to 8 MiB, although the child had nearly all of it. The live stream and the pongs waited behind that, so the new parent seemed distant.
A follower with a slow route also probed random producers, of which one in seven is a healthy neighbour.

**Fix.** A parent repeats only the blocks above the last one that the child has whole, and the certificates. Pings from before the first pong are not timed. Every second probe goes to a producer that was clearly nearer, if one is known.

**Cost.** If that last block is abandoned during the move, the child fetches its replacement instead. A parent of 0.5.0 still repeats everything.

**Tests.** `new_parent_repeats_only_the_stream_that_its_child_lacks_and_does_not_seem_distant_for_it` failed without either of the first two changes, and `followers_leave_a_producer_that_reports_a_delay_for_its_neighbours` without the third.
Preferring any near producer, even one that was no nearer, broke `followers_leave_distant_producers_when_the_near_ones_are_full`.
