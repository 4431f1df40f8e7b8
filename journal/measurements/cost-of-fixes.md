# What the fixes of 0.4.0 cost on the main path

Each bug's file names its own cost. This is their sum: b31a91f (0.3.0) against 641fc55, alternately, on one idle
machine with 32 AMD EPYC cores. Every node and the generator ran there. Each run was
`meterchain bench --duration 20 --targets followers` over HTTP, on a new devnet with 60,000 accounts and that
commit's newest protocol version.

| Network and rate | Commit | p50 in ms, by run | p99 in ms, by run |
|---|---|---|---|
| 21 producers, 3 followers, 4,000 a second | b31a91f | 296, 294, 295 | 540, 537, 540 |
| | 641fc55 | 301, 295, 297 | 545, 539, 541 |
| 4 producers, 1 follower, 30,000 a second | b31a91f | 381, 368, 362 | 616, 602, 601 |
| | 641fc55 | 390, 362, 371 | 630, 594, 603 |

Every transaction executed, no slot was missed, and the roots matched. The processor time of both networks together
was 432, 395 and 394 s before, and 452, 387 and 420 s after.

At the brief's load, each pair is 1 to 5 ms slower. The other differences are within the spread of the runs.
641fc55 still had [paced streams](../bugs/fixed/scheduling/pacing-caps-distant-links.md), whose cost loopback hid. A state in memory hides
that of the limits on dry runs. Nothing was measured
on separate machines, across regions or on a large state, so the manual labels those figures as 0.3.0's.

After the fixes of draws, links and clocks, the first network was measured again in the same way:

| Commit | p50 in ms, by run | p99 in ms, by run | Processor time in s, by run |
|---|---|---|---|
| b31a91f | 295, 292, 295 | 539, 536, 539 | 169, 144, 157 |
| 01af8da | 294, 294, 295 | 537, 538, 539 | 149, 152, 158 |
| b31a91f, second series | 295, 292, 294 | 539, 535, 538 | 163, 144, 148 |
| 264115a | 294, 294, 294 | 538, 538, 537 | 148, 153, 149 |
| b31a91f, third series | 299, 296, 300 | 544, 540, 543 | 169, 156, 163 |
| 21bd589 | 297, 297, 297 | 541, 541, 540 | 163, 164, 161 |

Every transaction executed, and the differences are within the spread. This load uses neither the TypeScript client
nor nginx, so it omits their additional requests.
