# The first seconds of a load

## Problem

In seven of nine runs on 21 machines in four regions, the first seconds of 40,000 calls a second had a p99 of 1.5 to 3.3 s, or refusals. Targets count from the first call, so that is most of the slowest 1%.

| Run | First four blocks, with their limit | The load of one block |
|---|---|---|
| 40,000 a second | 12,041 link; 17,365 replay; 15,247 execution; 26,394 replay | 20,000 |
| The same | 6,654 link; 17,184 replay; 24,055 replay; 23,853 link | 20,000 |
| 80,000 a second | 13,133 link; 35,306 replay; 37,287 replay; 48,237 replay | 40,000 |

What the first block leaves waits for several more, since those have little room to spare.

## The assumed link rate

Idle streams prove no rate, so a leader assumed the minimum hardware's 4 MB/s, where 40,000 calls a second need 10. Its chunks arrived without a queue, but each report proves only the rate
at which it had been sending, so the estimate had reached just 7.4 MB/s at the seal. A step of 40,000 a second in the simulation did not show this: its first block had 17,924 calls, and no leftovers.

| Option | Result |
|---|---|
| Remember the proven rate through idle streams | Not built. It does nothing for a new process |
| Assume more on every machine | Not built. Two cores cannot use more, and they are the ones on thin links |
| **4 MB/s for every two worker threads** | Chosen. In the controller's model, the first turn of eight threads at a round trip of 220 ms executes for the whole 450 ms instead of about 340 |

On links of only 4 MB/s, such a first block lags by 910 ms, and later ones by 150. With this and other changes, the next run at 40,000 a second had normal first seconds. At 80,000 its second block was still limited by the link.
Three later runs on quiet hosts included one at 80,000 with a p99 of 872 to 919 ms. None of these runs separates this change's gain.

## Page faults

In a producer's first 1.2 s under load, page faults took 20 to 26% of its samples, and 0 to 3% seven seconds later. On these virtual machines a new huge page takes about 4.5 ms.

The commit "Keep memory resident for the first seconds of a load" faulted in up to twice the state's size while a node with more than two cores was idle. It was not kept.

| Two producers with a million accounts, on six shared cores | Without | With |
|---|---|---|
| Idle memory | 95 MB | 460 MB |
| Page faults in the first 1.2 s, one profile each | 20% | 14% |
| The first second's p99 at 30,000 a second, alternating, on a busy machine | 2,010; 2,320 ms; one run did not start | 2,090; 625; 831 ms |

The runs suggest a gain, but overlap. The heap still grew by 200 MB, probably because mimalloc fills the purged holes of partly used chunks before it takes an empty one. The targets hold on quiet hosts without it.

## Unexplained

In three of those local runs, with and without the reserve, a first block of at most five calls took 470 to 870 ms to execute. No run on separate machines showed that.
