# The release's figures on 21 eight-core producers in four regions

**Question.** With [lateness by load](../decisions/scheduling/lateness-by-load.md), do three runs of 150 s at 40,000 a second refuse nothing and hold a p99 of 1 s, also through the loss of a region and at 60,000 a second?
Do gateways that shed load answer every call of 500,000 sockets? [The last runs](early-votes-in-four-regions.md) failed both ways.

One machine cannot answer this: the producers alone need about 70 busy cores, and the smallest network with the target's quorum is the target's own. The 24 further gateways join only for the second question.
