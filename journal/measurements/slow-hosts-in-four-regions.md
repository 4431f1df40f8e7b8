# Slow hosts, a lost region and twice the rate, in four regions

**Questions.** At 40,000 calls a second on 21 eight-core producers in four regions, with four producers that are stalled on purpose: where does the time of the slowest 1% go, with all regions and without one?
Which changes bring it to 1 s and 2 s? What breaks first on the way to 80,000 a second? Does finality continue when five producers cannot send for 20 s?

One machine cannot answer them: the producers alone need 55 busy cores, and the smallest network with the target's quorum and regions is the target's own.
