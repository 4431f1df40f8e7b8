# Substitutes for dead leaders

## Problem

A region's producers lead one after another. With one of four regions cut off, 21 machines had a p99 of 2 s about once per rotation, and
their worst seconds came after its return. The simulation shows why. Each dead leader costs a round of votes, which is about 110 ms once the quorum needs
the farthest region. Five in a row leave 1 s between two blocks, in every rotation. After the return they are skipped once more, for their late votes.

## Options

Both were built. The runs have 21 simulated producers in four regions and 40 transfers a second of 6 ms each. The five of `east` are cut off for 30 s,
at a different phase in each of three seeds. A cell has the highest p99 of any 2 s, in ms.

| | First run of dead leaders | Later rotations | After the return | Gaps over 750 ms |
|---|---|---|---|---|
| Neither | 1,568; 1,812; 1,382 | 1,667; 1,776; 1,662 | 1,204; 1,201; 1,084 | 4, of about 990 ms |
| **Substitutes, by a rule on final blocks** | 1,573; 1,526; 1,544 | 894; 870; 877 | 920; 995; 843 | 1 |
| Votes against the whole run, signed during the view before it | 869; 849; 843 | 853; 851; 861 | 1,200; 923; 1,176 | 0 |

The longer round trip of the smaller quorum alone gives about 850 ms.

**The early votes are faster at the loss and work on protocol 4, but I could not make them safe.** Commit `4c85fc2d` has them. They break what the
rest of consensus rests on, that a vote in view `v` needs a certificate for `v − 1`:

- A restarted producer observes two views beyond the highest certificate. With early votes it could finalize a view that it had already nullified, unless it observed
  `f` more views after every start.
- Anyone who collects the votes can publish the certificate of the run's last view first. Engines then jump over views that have no certificate, and vote only in their current one,
  so no later leader has a valid parent. Repairing that needs votes for old views, which the gate forbids after a restart.

Both are from reading the engine and the gate, not from a run. Substitutes touch neither votes nor the gate.

| Other option | Why not |
|---|---|
| Remove the dead from the rotation, as DiemBFT does | Every later view then has another leader, so nodes with different final blocks agree on none. It also reads the signers of certificates, which differ between our nodes |
| A field of the header that names live producers | It changes a format that clients parse. Skipping a substitute carries the one bit that a return needs |
| Try a replaced leader again from time to time | It costs a round of votes for as long as the region is gone |
| Each voter elects a substitute by its own view of silence | It would save the first pause too. But a block's producer would no longer follow from its parent, and followers could not authenticate a stream |
| Interleave the regions in the order of leaders | On paper it costs the same rounds, spread over a rotation. Not measured |

The order of leaders across regions costs little while all are up. On 21 machines at 40,000 a second, a leader started 300 to 400 ms before its seal,
and 220 to 350 ms before it with a region gone. The time follows the previous leader's distance from a quorum, so I tried no other order.

## Wrong guesses

| Guess | Result |
|---|---|
| Replace a leader at its second missed turn, or at once in a run of two | In small, slow networks that replaced healthy leaders, whose return costs a round too: 2 blocks instead of 7 in 50 s with syncs of 2 s. A penalty of 3 leaves one failed turn and its backoff alone |
| A distant producer learns from its skipped turns that it must forward further ahead | It has none once it is replaced, and its calls took 30 s. Forwarding now goes by round trips |
| Slow hosts are why a healthy network loses a view | Two of 13 simulated producers at a third of the speed cost no slot, since they decline in advance. The one lost view that I traced in a healthy simulation was a lost chunk at the next leader, which waited 300 ms to ask for it. It now asks 50 ms after the seal |

## On 21 machines

One run at 40,000 a second, with `east` cut off for 45 s. Its leaders were skipped once, and then cost nothing. No block was late during the return.

The loss itself stopped finality for 4.9 s, and a later block for 2 s. **With almost no spare voter, every lost chunk stops the chain until it is repaired.** The last block of
`east` had reached a quorum that included `east`. Six survivors lacked its end, and no view could end without them. They asked the dead leader, and then
one peer every 300 ms in the order of the epoch, which began with their equally empty neighbours and the farthest region. A node now asks the nearest live producer that voted for the block.
A simulation of that loss had a gap of 2,690 ms with the old order, and stays within 1,500 ms now.

What remains: two healthy leaders lost turns as `failed_turns`, one whose chunks were lost and one whose block was late in the backlog. Each skip cost a round of votes.
Excusing a turn whose timely votes and silent producers together make a quorum would not have excused the first, for which 11 voters were late. A false skip is cheaper than a rule
that lets a faulty leader prolong its views.

## Size

The rule has about 120 lines and one constant, and nothing could be deleted, because protocol 4 still skips by votes.
