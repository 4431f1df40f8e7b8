# The cache of recent blocks ignored its limit of bytes

**Found by** a model that put 0.5.0 under stress. Blocks of 12 MB added 65 MB each until a producer and a follower aborted under a cap of 2.5 GiB.

**Cause.** `NodeListener::release_blocks` applies the limit, and had an empty default. The listener that wraps the API on every real node did not forward it.

**Fix.** It forwards the call, and the trait has no default methods.

`export follow`, the other exports, `blocks export` and `verify` also prefetched 4 to 16 blocks of any size, and `export follow` reached 3.1 GB. They now share a `Prefetcher`, which allows 32 MiB of responses
beyond the one that is needed next.

One producer and one follower then ran on four shared cores under the same cap, with more load than their blocks took, and were killed and restarted just before the first pack was complete. Each line is one run:

| Events | Sampled blocks | Blocks | Peak of the producer | Peak of the follower |
|---|---|---|---|---|
| 512 of 4 bytes in each call | 9 to 21 MiB | 275 | 1,216 MiB | 1,174 MiB |
| 4 of 3,800 bytes | 8 to 34 MiB | 227 | 814 MiB | 616 MiB |
| One with 1,000 topics | 8 to 16 MiB | 225 | 856 MiB | 629 MiB |

Their leader made no larger blocks on those cores, so a whole pack of the largest valid ones is not measured. In the last run the packer, which has a low priority, had not completed a pack.

**Cost.** Those commands download blocks of over 32 MiB one at a time.

**Test.** A listener without the method does not compile. In the tester's script the producer now peaks at 734 MiB and the follower at 551 MiB.
The prefetch has `prefetched_responses_are_bounded_in_bytes_and_all_arrive_in_order`, which was seen to fail without the limit.
