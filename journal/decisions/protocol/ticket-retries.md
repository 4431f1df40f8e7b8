# A failed ticket stays pending, and its contract pays for the rest

## Problem

Version 5 used a ticket up whatever its outcome, so that [no retry could give anyone a choice](deferred-draws.md). Ordinary upgrades, a shortage of fuel and an
overflow therefore [lost stakes](../../bugs/fixed/draws/failed-settlement-loses-stake.md). And because no limit could be allowed to fail a settlement, it
[escaped the quota and the prices](../../bugs/fixed/draws/settlements-escape-limits.md). Keeping the ticket solves both: a limit may fail the wins alone if they stay owed.

## Options

These were argued, not measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a failed ticket waits | Beside the queue | At its head. That keeps a total order, but one player who can make a settlement fail stops the game |
| When it is retried | At a slot that follows from the commit's slot and the number of attempts | A delay after the attempt, as for scheduled calls. A leader that knows the outcome could then move a retry among the other tickets by delaying the attempt |
| Fuel beyond `max_fuel` | The first attempt may use the draw limit, and the contract pays | A retry with more fuel. It would reorder tickets for the most common mistake, and every client would have to follow retries to show an ordinary prize |
| Bytes and cold keys | The contract pays what the prepayment does not cover | Reserving the worst case at the commit: 500,000 fuel can emit 25 KB, which costs 6 ms, 100 times the present prepayment. Billing the player afterwards lets a deployer spend an allowance beyond the signed limit |
| A contract without allowance | Its settlements get what the commit has paid, and only larger ones fail | Making all wait. Players can exhaust a sponsor, and would so stop its draws |
| The quota | One settlement can pass it, and the next ones fail and wait | Reserving at the commit, where the size is unknown |
| An overflow | A rejection, and a separate entry that keeps the ticket | Letting the queue keep it by itself, which is a write of a rejected transaction |
| The code of a ticket | The active code. Leaders hold commits back before an activation | The code of its commit. That does not maintain the new code's indexes, and would run the bug that an upgrade repairs. Postponing the activation would change a slot that clients, gateways and the mirror have already read |
| An index that is being built | Leaders leave the settlement out, under both versions | Failing and retrying it, which reorders tickets and shows players an error |
| Giving a ticket up | An upgrade whose action executes | A system action. A contract's account can already do that much |
| What clients wait for | The first attempt | The one that executes, which never comes for a contract with a bug |

## Why no delay changes a prize

The random bytes depend only on the ticket's id and its block's seed. A settlement reads no clock. A contract's attempts are ordered by due slots that the
commits fix, so each attempt sees the same earlier attempts on every branch. What remains is what version 5 already assumed: transactions can run between a seed and a settlement, so
neither the prize nor a failure may depend on a row that the player can change. The contract's allowance and quota are such shared inputs. While either is exhausted, its larger settlements
move behind its smaller ones, with unchanged bytes.

## Costs

- A settlement has 6 more bytes and its contract's name, and reads the contract's account.
- Commits wait for up to 5 s at each upgrade.
- A contract that aborts on a loss is retried 12 times in the first hour and hourly after that, at its own cost.
- After a long pause, the attempts that have become due run in a row. That is the price of an order that no delay changes.
- A leader runs a held settlement without pay. All leaders together spend about a million fuel a slot on one contract's.
