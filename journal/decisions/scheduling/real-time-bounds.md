# Bounding the real time of a call

> Bounding the real time of a call. Its unbilled time and omissions are **superseded** by [real-time-account](real-time-account.md), and its protected fuel, from protocol version 3 on, by [isolated-draws](../protocol/isolated-draws.md).

## Problem

One call that follows pointers through its own 2 MiB halted the chain: 8 blocks in 302 s. It took 16 to 22 ns per fuel against
arcade's 0.11. The meter is clamped to the fuel band before it is compared with `max_cpu_us`, so nothing stopped it, the view
timed out, and every leader tried it again.

## Abandoning a run

Version 1 cannot gain an outcome, so the only remedy is a run without a receipt. A `Watchdog` wraps the input source, whose errors
already meant "no receipt", and is asked at each checkpoint, reservation and state access. Execution itself did not change. It
serves a validator whose view has passed, a speculating worker whose turn has passed, the leader's real-time stop and the
scheduler's trial limit.

Checkpoints alone were not enough: 16 row reads fit between two, which is 0.8 s on a disk of 20 IOPS.

Abandoning a run cancels its draw, and the first version therefore never applied the trial limit after one. That let any contract
leave the light lane by drawing first. Now the limit applies after a draw only where the lowest accepted `max_cpu_us` would have
cancelled the draw anyway: beyond the reservation in both fuel and time, or at a further reservation.

## What is slow

`cargo bench -p meterchain-vm --bench worst_case`, one run on an idle 8-core AMD EPYC guest, in ns per fuel:

| Program | Version 1 | Version 2 |
|---|---|---|
| Arithmetic; divisions; subnormal products and quotients | 0.16; 0.09; 0.33, 0.36 | The same |
| Mispredicted branches; indirect calls | 0.51; 0.35 | 0.52; 0.42 |
| Pointer chase in 1, 4 and 32 pages | 4.2, 4.5, 68 | 4.1, 4.5, 64 |
| Nested calls to 52 contracts in turn | 3.13 | 0.14 |
| Nested calls to 8 contracts of 32 pages | 0.32 | 0.19 |
| `compute_sha256` of 0 bytes and 64 KiB; `verify_ed25519` | | 0.09, 0.05; 0.08 |

Wrong guess: the first bounds assumed the reported 22 ns for a large memory, and protected 12 million fuel. This machine took 64, which
would have been 770 ms.

## Options for version 2

| Option | Why not |
|---|---|
| Price a load for its worst case | It would cost about 8 fuel in one page and 130 in 32. Deployed contracts reserve fixed amounts, and arcade has only 45% of headroom, so their draws would silently become cancellable |
| Price loads by the declared memory | `memory.grow` evades it, and every Rust contract contains that instruction |
| Protect whole reservations and refuse large ones | Arcade reserves up to 320 million fuel. A cap that admits it protects 1.3 s of pointer chasing in one page; a cap of 64 million breaks every battle above 3,980 rounds |
| Judge by wall time | A paused or preempted producer would fail and charge honest players |

None of these was built; the table above decided them.

## Decision

Instruction prices stay. The two things that ordinary code does not do got a price: rotating through more contracts than a thread keeps
instances of, and long keys. The rest is bounded by `time_exceeded`, which is valid only where a run can have been slow enough to
matter. That depends on the size of its memory, since that alone makes a factor of 15, and on its cold keys. At the measured speeds, the
slowest protected runs take 17 ms (small memory), 130 ms (large), and 290 and 320 ms within a reservation.

The bill is the band's ceiling and not a measurement. A measured bill needs an exit checkpoint, where `cpu_exceeded` could replace the
outcome, and replay would then not know where the run had stopped.

## What remains

- Beyond 64 million fuel, about 5,800 battle rounds, a reservation does not protect. A dishonest producer can fail such a battle, for no more
  than it could bill anyway. The test that the slowest producer fails no arcade action keeps 20,000 rounds for version 1 and has 5,000 for version 2.
- A game can cancel its own draws by being slower than the band for 250 ms only after a loss, or by growing its memory after it reserves.
  It could also simply abort.
- A slow call is billed at the ceiling, so it pays for between an eighth and a 128th of its time. The scheduler, not the bill, limits how often
  it runs.
