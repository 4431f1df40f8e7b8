# Paying for bytes, keys and compilation

## Problem

Version 1 bills CPU time, bounded by fuel. Bytes cost 20 fuel, so the band's floor sold 1,600 of them for a microsecond: one account
bought 120 MiB of every node's history for 118 ms. `cpu_exceeded` billed `max_cpu_us` whatever had been used, so 500 KB cost 10 µs. A disk
read is waiting, which the meter does not count. Compilation was free. And a roll needed 206 µs of allowance to spend 4 to 9.

Only the chosen options were built. The figures for the others are arithmetic on the fuel of real receipts.

## Where the charge goes

| Option | Bill of a roll | Problem |
|---|---|---|
| More fuel for each byte and key | Up to 50 µs more at the ceiling, for 64 bytes a µs at the floor | The band makes every price uncertain by 16×, and deployed contracts' reservations stop covering their paths |
| A second window for bytes, as Antelope has | Unchanged | A second allowance for the operator to grant, a second limit to sign, and none in any existing account |
| CPU plus resources | 13 to 18 µs | Ordinary bills leave the documented band, or `charged_us` stops being `cpu_us` |
| **The greater of CPU and resources** (chosen) | 9 µs | A transaction that uses both gets up to half off |

A linear byte price cannot be high: a roll's entry has about 240 bytes, so 32 ns a byte already is its bill. The honest bound on history is
set by small transactions, 31.25 MB a second of allowance, against 1,600 MB before. Bytes above 1 KiB cost 8 times as much, which brings
the padded transactions above from 118 ms to 31 s. A free first kilobyte looked attractive until we computed the smallest failure: 210
bytes for 1 µs.

## What is cold

| Definition | Why not |
|---|---|
| Not in the cache | Not deterministic |
| First access in the block | The leader's order would change a bill, and could fail a transaction; parallel runs would conflict on reads |
| Every distinct key of the transaction | A pack of 50 items would count 51 keys and bill 880 µs, although the ordered tree puts them in one page |
| **Distinct, and not the neighbour of the previous key** (chosen) | |

A neighbour differs in the last byte only. With the last 8 bytes, a table with random `u64` keys would be free.

Simulated on a devnet, as fuel, resource charge, cold keys and suggested limit:

| Action | Version 1 | Version 2 |
|---|---|---|
| `roll` | 57,009; 206 µs | 57,209; 9 µs; 1; **52 µs** |
| `transfer` | 64,330; 41 µs | 64,530; 9 µs; 2; 41 µs |
| `battle`, 100 rounds | 1,248,653; 1,218 µs | 1,247,352; 12 µs; 3; 1,031 µs |
| `open_pack`, 5 | 110,756; 311 µs | 110,962; 10 µs; 2; 123 µs |
| `open_pack`, 50 | 656,454; 1,155 µs | 647,457; 16 µs; 2; 967 µs |
| Deploying `arcade`, 27 KB: the bill | 0.8 ms | 58 ms |

## Reservations: three promises that conflict

A player cannot cancel a draw, a bill never exceeds `max_cpu_us`, and a small limit should suffice. Version 1 kept the first two by checking
a reservation at the slowest rate.

| Option | Why not |
|---|---|
| Let the allowance go negative | Changes R9, which clients and pending bills rely on |
| Check at the fastest rate, and cap the bill | Every battle could pay a third of its real cost |
| **Check the first 400,000 fuel at the middle rate, and cap the bill** (chosen) | A run at the slowest rate saves at most 150 µs |

By itself that takes the unusable part of an allowance from 206 to 52 µs. The rest of the gain, from 13 rolls to under 6, is only that a
roll now bills 9 µs instead of 4.

The new charges then opened a new way to cancel a draw: choose a limit that covers the bytes of a win but not those of a loss. Never
stopping a run within its reservation closes that, but our first design simply forgave the excess, and a contract could then emit 20 KB for
50 µs: 400 MB a second, which made the stated bound false. Billing above the limit, or billing the contract, each broke another promise.
The excess is now a debt, `unpaid_us`, which later bills collect and which the next reservation must cover.

## Rejections

A charge writes state, and an overflow must write none, so even a huge overflow stays free. What can be limited is how many a block holds.

| Rule | Why not |
|---|---|
| A rejection may start while the share is not used up | One of any size in every block: 1.1 MB a second of free history |
| A hard limit | A large overflow would never get a receipt |
| A bucket across blocks | Needs a header field, or state, which a block of rejections must not write |
| **A hard limit, with one exception every 32 heights** (chosen) | |

The rule protects validators and history, but a leader learns of an overflow only by running it. It remembers the cost of each rejection
that it left out, so it wastes one run for each, and the mempool's throttle counts those runs too. A flood of small rejections can take
the exception, and a large one then expires without a receipt.

## Known gaps

- Admission checks a deployment's size, but not its estimated compile time, because validating a module takes milliseconds and precedes
  the signature check. A hand-chosen limit between the two is charged. The commands simulate first.
- A cold key costs 20 µs, and a read on a 3,000 IOPS disk takes 333 µs of it. Fair scheduling by keys has to do the rest.
