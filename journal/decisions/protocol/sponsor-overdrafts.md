# A sponsor pays a call's resources at once, and pays for its players' sessions

## Overdrafts

**Problem.** Resources after a draw can exceed `max_cpu_us`, and only the same player's next call with the same sponsor
collected the excess. `k` accounts that sponsor each other could leave `k²` calls
[unpaid](../../bugs/fixed/contracts/unpaid-with-each-sponsor.md). That entry shows that the call must fail, be charged
above its limit, or leave a debt.

**Decision.** The sponsor and the player's window with it are charged `resource_us` if that exceeds the bill. One bit of the
receipt's flags says so, and `charged_us` shows it. The bit adds no byte, so it cannot change the charge that it reports.
A sponsor paid the same amount before, with the player's next call.

**The cap that was not built.** Limiting the overdraft to what the offer has left looks safer for the sponsor. But the
rest is a debt again, and accounts that sponsor each other would simply offer `max_cpu_us` and no more. So the offer
bounds the overdraft in another way: an overdrawn window admits no call, so each player passes the offer by at most one
call's resources until the window has decayed.

A sender's own excess stays a debt. There is one for each account, and it blocks that account's draws.

## Sessions

**Problem.** A player without an allowance could not add a session key, because `add_key` is an action of `system`. A
second account could sponsor `system`, but then paid for every system action, deployments included.

**Decision.** An offer covers `add_key` of a session for its contract, and `remove_key`. The player's window limits both.
Any key may be removed, because deciding by the key's scope would make the refusal depend on the sender's record, and a
repeated sign-out would be `not_sponsored`.

An account still has one offer, and `account sponsor` refuses to replace it with one for another contract. The allowance
and the window belong to the pair of sponsor and player, not to the contract, so a list of contracts and actions can take
the place of `contract` without moving a record. `is_covered` is the only function that matches an offer with a call.
