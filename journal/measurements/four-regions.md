# The redesigned node on 21 eight-core producers in four regions

**Question.** With the dependency graph, the new forwarder, one size controller and substitutes for dead leaders, does the chain hold 40,000
transactions a second at a p99 of 1 s, through the loss and return of a region, and 60,000 for 30 s? If not, which phase takes the time?
One machine cannot answer this. The producers have 168 cores, a devnet's regions hide the delay from TCP's congestion control, and the
simulation scales the load down a hundredfold. The smallest network that has the target's quorum is the target's own.

**Second question.** The first run found slow repairs of a dead leader's block, blocks too small for a backlog, early refusals, and 4-core followers without
spare processor time. Do the fixes hold a lost region and 60,000 a second once the followers have 8 cores, so that they hide nothing else?

**Third question.** The hosts took up to 60% of the second set's processor time. Is its result that of the code or of those hosts?
