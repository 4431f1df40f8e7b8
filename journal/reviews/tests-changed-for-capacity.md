# Review of the tests that changed with the redesign for capacity

A model that wrote none of the changes compared `de503a64` with `81918efe`. A script matched the Rust tests by name: 36 names are gone, 64 tests changed and 148 are new. The model read the
changes to the existing tests, except for three unit tests of `export`, and those to the simulation and the audit. Tests that are not listed only followed a changed signature, were renamed, or gained assertions.

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| `byzantine_leader_abandons_a_notarized_branch` | It tried up to 16 seeds until one reached a deep fork switch | One seed. A schedule missed the switch if an honest producer saw a notarization before it voted to nullify, because no leader may then skip that view. `DelayedLateEcho` delays the Byzantine votes, and 48 of 48 schedules reach a depth of 3 or 4, against 4 of 10 for a depth of 2 before. The earlier scenario still runs under the checker. A longer pause did not help: 4 of 10 again |
| `deep_paths_of_a_players_keys_cancel_no_loss` | Its text was unchanged, but under version 5 its one-byte keys had no deep path. It passed with its fix removed | It uses those keys under version 4 and keys of 201 bytes under version 5, and asserts that they are deep. It fails with the fix removed |
| `finality_continues_with_6_byzantine_producers_of_21` | Its text was unchanged, but the attackers now lose their views to substitutes, and an attack in such a view still counts | It also runs under version 4, where they keep their views |
| `two_degraded_producers_of_seven…` | Its p99 covers the first two rotations again, but the limit of 2 s between blocks was dropped | Both hold |

## Changed with a reason

| Test or model | Change | Verdict |
|---|---|---|
| The simulation's downlink | A packet takes the link when it arrives, not from the moment it is sent | The earlier model was wrong: one sender's queue blocked all others. Two expected failures pass through this alone, and their bug files say so. `large_receipt_in_datagrams_cancels_no_draw` therefore does not test the keepalives; `large_receipt_for_a_distant_producer_cancels_no_draw` does |
| The simulation's padded calls | 256 senders instead of 7 | No earlier test uses padded calls, and the others keep their genesis and senders |
| The simulation's forger | It builds up to 8 more blocks until one suits its forgery | As strict. It retries its own input, and the test still requires each verdict |
| The simulation's listener | A producer may skip heights by a snapshot | **Weaker, by design.** The state after the skip is still compared. The simulation has no backfill, which the storage tests, one process test and the [check of the promises](promises-after-the-redesign.md) cover |
| The simulation's backlog | Calls that the overload control refuses are admitted as a follower's | As strict: the backlogs keep their size |
| `final_calls_see_only_final_keys_offers_and_code` | One more fault, an isolated leader | As strict. The earlier faults and all counters stay |
| `no_use_of_an_accepted_reservation_fails` | 108 cold keys at the default limit, and the earlier 1,400 at one more | As strict for the new rule, and both cases must now use nearly all the fuel. The promise is narrower: a game with the default limit can read 108 unrelated keys after its draw |
| `lookup_pays_for_the_depth…` | Under version 5 the charges must be equal | The old assertion stays for version 4. The restored draw test above shows that a long key still pays under version 5 |
| `time_in_transit_does_not_shrink_blocks` | The leader has received one block before its first turn | Weaker for the first turn after a start, which `idle_distant_links_carry_large_blocks_from_the_first_turn` holds to 330 ms instead of 400 |
| `recovery_under_version_4_waits…`, `wait_counts_from_the_last_slot…` | `--last-slot now` replaces the default | Stricter: the default is refused |
| `live_replayed_interrupted_and_restored_nodes_agree` | It waits for a height in the status instead of for block 1 | The same kill. An unconfirmed node no longer serves blocks |
| `twice_the_capacity_keeps_goodput…` | A second order of blocks, with 10 slots of waiting | Stricter: the first order has 7 instead of 8 |
| `producer_that_loses_15_percent…`, `message_loss_of_28_s…` | They count the declined turns that voters saw, divided by four, where 0.4.0 counted the leader's own | Stricter than `de503a64`, which counted none. The limits and seeds are those of 0.4.0, but the counter includes any leader's declined turn |
| `incomplete_chunks_are_bounded_and_time_out` | 13 fragments within twice the bound instead of 4, and a timeout that follows the chunk's size | It follows the new accounting. Both the bound and the timeout are still asserted exactly |
| `repeated_offers_reach_every_leader_at_any_delay` | It replaces a test in which any `f + 1` consecutive offers had distinct leaders | It required only more than `f` leaders within `20 n` offers. **Restored:** it requires every leader. That failed at a round trip of 500 ms, where every offer skipped exactly one turn and so reached 2 of 4 leaders. The distance now varies whenever the open turn is out of reach |
| The audit's check of a block of rejections | Its root must change exactly if the modelled leader schedule does | As strict elsewhere. In such a block, a rejection's write would show only in the final dump. `protocol.md` had not said that an empty block can change the root |
| The audit's end | It waited until each producer had all blocks | **Restored:** a ready producer has its history again, and the wait is gone |
| `long_keys_raise_the_charge_for_their_prefix…` | The checking model changed it: a short key's charge must not rise, and a long one's must | It follows the rule of version 5 |

## Stricter

A stopped leader may delay a transaction by 900 ms, or by 1 s near its seal, instead of 1,100 ms. A frozen leader at the handover costs no slot. The tests of
lasting loss and delay count declined turns again, with more seeds. Two limits of 0.4.0 remain expected failures, each beside an ordinary test with a weaker one: 900 ms for a leader that stops in any phase,
and 750 ms for thin uplinks from their first turn. Expected failures that became ordinary tests kept their limits.

## Deleted with their subject

| Tests | Subject | Replacement |
|---|---|---|
| 5 in `chain` | Speculation, key prediction, the spacing of senders and single versions | `executor/tests.rs`, `generated_blocks.rs`, the scheduler's interleaving, `reader_sees_the_newest_earlier_version…` |
| 5 in `node/src/forwarding` | Credit, the lookahead and the backoff of large transactions | `repeated_offers_reach_every_leader_at_any_delay`, and a bound for each peer over all rounds. The simulation's `long_links` tests are unchanged |
| 10 in `leader`, 2 in `mempool` | The link limit from lost views, pacing and the backoff of large entries | Tests of the measured rates in `capacity/tests.rs`, and `large_transaction_leaves_a_bounded_time_for_light_ones_only`. The simulation's `thin_links` tests keep their limits |
