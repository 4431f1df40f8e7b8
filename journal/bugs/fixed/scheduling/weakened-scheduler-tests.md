# Two scheduler tests and two simulations had been weakened after they failed

An audit of the [network review](../../../reviews/network-review.md) found it. All four have their original workload and limits again. The first two then needed fixes.

| Test | Cause of its failure | Fix | Cost |
|---|---|---|---|
| `abandoned_trials_and_heavy_rejections_take_a_bounded_part_of_a_block` | Unpaid heavy rejections of new senders took 200 ms of each block until all were throttled | Once an action's rejected senders in a block exceed its recent paid calls by three, its heavy calls use the uncharged lane for the rest of that block | Three senders can slow other heavy calls of a little-used action until they are throttled |
| `light_transactions_enter_the_next_block_of_a_small_budget_beside_any_backlog` | One run used the fuel that the last milliseconds released | Up to 40 million fuel is withheld until the seal, and an action's estimate is its measured mean | In a nearly full block, the last calls run at the seal |

The fixture takes the leader's step at the seal, as the node does.

The simulations have their first scenarios again, and check them over 40 and 60 seeds, because a change of any timer changes the outcome of
seed 1. They are `message_loss_of_28_s_makes_a_producer_decline_turns` and `delay_of_350_ms_makes_leaders_discard_drafts`,
beside the versions that sum several seeds.
