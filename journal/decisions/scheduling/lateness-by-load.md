# A transaction is late sooner the more the arrivals exceed the usual blocks

> Superseded by [the backlog in blocks](backlog-in-blocks.md).

## Problem

[In four regions](../../measurements/early-votes-in-four-regions.md), nodes refused up to 1.2% of a load that the chain could carry. A refusal counts as infinitely slow, so that alone lost the 99th percentile.
A few slow leaders miss no slot, so [the windows](admission-windows.md) took what they left for overload after three blocks. The busiest senders then got windows the size of those small blocks.

## Decision

This is the second idea that [the horizon](admission-horizon.md#what-to-try-next) left. In order of arrival, a new transaction waits for the oldest one's age times arrivals over service. The pool is late when that product reaches seven blocks,
and never before three. Arrivals are a mean over about two slots, and service is the last block or a mean over about sixteen, whichever is more. Small blocks change neither mean, and a flood raises the first at once.

It replaces the rule that a shrinking backlog is late four slots later, which is the case of a ratio below one.

## Results

These come from the model in the admission's tests, where blocks take 2,000 transactions and senders follow Zipf(1).

| At 60% of the capacity | Refused before | After |
|---|---|---|
| 2 blocks of 5% | 0 | 0 |
| 3 blocks of 5%; of 25% | 1,906; 1,105 | 0; 0 |
| 5 blocks of 30%; 8 of 45% | 2,061; 2,202 | 0; 0 |

| After a long run at 90% | Longest wait before, in slots | After |
|---|---|---|
| The load rises to 120%; 150%; 200% | 3; 5; 7 | 6; 6; 7 |
| The capacity falls to 60%; 45% | 5; 6 | 8; 10 |

The price is the last row: a lasting loss of capacity looks like a few small blocks for longer, so some accepted calls wait 5 s instead of 3.
