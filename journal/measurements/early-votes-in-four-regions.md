# Early votes and gateways on 21 eight-core producers in four regions

**Question.** Does a vote before the end of the replay hold 40,000 a second at a p99 of 1 s, and at 2 s while a region is lost? Was the late code of
[the previous runs](four-regions.md) worse than the early one? Where does a producer's processor time go on those machines?
One machine cannot answer this: the producers need about 70 busy cores, and the simulation has no signature checks, threads or congestion control.
The smallest network that has the target's quorum is the target's own.

**Second question.** Do 28 gateways hold 500,000 sockets with feeds and rows, 70,000 reads a second and the same latency? Does the chain then survive the loss and the return of a region, and 60,000 a second?
A process has 20,000 file descriptors, so those sockets need 28 gateways, and with their generators 112 more cores.

**Third question.** Four gateways collapsed in that run, because they blamed their followers for their own lag. Does the fix hold on the same layout, also through the loss of a region?
