# Where the time goes on 21 eight-core producers in four regions

**Question.** At 40,000 transactions a second over four regions, which phase of a block takes the time, and are the machines
busy or waiting? And does the rule that ends a view only on silence change the latency there, with and without a lost region?
One machine cannot answer this: the producers alone have 168 cores, and sharing 32 would make processor time the bottleneck.
