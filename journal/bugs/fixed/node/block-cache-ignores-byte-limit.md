# The cache of recent blocks ignored its limit of bytes

**Found by** a model that put 0.5.0 under stress. Blocks of 12 MB added 65 MB each until a producer and a follower aborted under a cap of 2.5 GiB.

**Cause.** `NodeListener::release_blocks` applies the limit, and had an empty default. The listener that wraps the API on every real node did not forward it.

**Fix.** It forwards the call, and the trait has no default methods.

`export follow`, the other exports, `blocks export` and `verify` also prefetched 4 to 16 blocks of any size, and `export follow` reached 3.1 GB. They now share a `Prefetcher`, which allows 32 MiB of responses
beyond the one that is needed next.

**Cost.** Those commands download blocks of over 32 MiB one at a time.

**Test.** A listener without the method does not compile. In the tester's script the producer now peaks at 734 MiB and the follower at 551 MiB.
The prefetch has `prefetched_responses_are_bounded_in_bytes_and_all_arrive_in_order`, which was seen to fail without the limit.
