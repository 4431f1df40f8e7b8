# The season's payout spends held bids and the jackpot

**Found by** a model that set the example up as its guide said. The payout took a bid, so the auction could not settle, and a won spin paid nothing.

**Cause.** Wins created points that no coin covered, and the payout drew on the contract's whole balance.

**Fix.** A prize pool, which `add_prizes` and each item's price fill. A win takes its points from it, as far as it lasts, so the payout is always
covered. Tracking the held coins instead would have missed an owed prize, which `token` pays without telling the game, and an unfunded payout would
still never run. A running match also goes on after the season's end.

**Test.** `payout_spends_no_bid_and_no_stake` and `running_match_goes_on_after_the_season` in `contracts/season/tests`. Both failed without the fix.

**Cost.** Every win and purchase writes the pool's row. A win gives no points while the pool is empty.
