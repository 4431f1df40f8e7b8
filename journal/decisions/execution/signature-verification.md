# Signature verification

## Problem

Signatures were the largest cost of a transaction: 12 to 25 µs in ed25519-zebra's batches, and 40 to
80 µs when bad signatures made a batch fall back to single checks. The library decompresses points
with scalar code, and its vector code spreads one point over the lanes, which costs shuffles.

## Design

Every lane holds an independent point: eight with AVX-512 IFMA, four with AVX2, chosen at run time
with no compiler flag. Other processors, single signatures and AVX2 batches below 28 use
curve25519-dalek. In the multi-scalar multiplication a lane is a window of the scalar, so lanes never
share a bucket. Signatures by one key share a term, and decoded keys are cached. A failed batch is
bisected while only one half fails; what remains is checked one signature per lane.

The price is 1,600 lines of our own curve code in the validity path. It is compared with big integers
at the limb bounds, with curve25519-dalek, and with ed25519-zebra on the 196 small-order cases of
ZIP-215, mixed-order points, every flipped bit and random batches. It has had no outside audit.

Equal verdicts prove less than they seem to: a combination that wrongly fails is repaired by the
individual checks, the cofactor hides small-order errors, and predictable weights pass every honest
batch. So unit tests also check the combination, the bisection, the weights and exact coordinates.
They caught each of eight planted faults, among them weights that ignore s, 64-bit weights and a
subtraction bias that is one bit too small.

## Results

CPU µs per transaction from `measure_signatures`: median (range) of three alternating runs on a Zen 5
EPYC that other jobs kept busy. Identical binaries differed by up to 70% there.

| Batch size | 30 | 300 | 1,000 |
|---|---|---|---|
| Zipf keys, `baseline` | 22.7 (14.7–23.5) | 16.7 (12.8–18.8) | 16.6 (11.8–18.2) |
| Zipf keys, IFMA | 4.3 (4.3–4.4) | 2.6 (2.6–2.9) | 2.2 (2.1–2.7) |
| Distinct keys, `baseline` | 19.2 (18.1–24.2) | 15.4 (14.2–21.7) | 16.4 (14.0–20.9) |
| Distinct keys, IFMA | 5.9 (4.9–6.0) | 3.5 (3.4–3.9) | 3.1 (3.0–4.5) |
| 1 in 1,000 invalid, `baseline` | 15.9 (15.9–16.1) | 19.0 (19.0–24.3) | 19.6 (18.6–20.6) |
| 1 in 1,000 invalid, IFMA | 5.5 (4.6–6.9) | 4.1 (3.3–5.3) | 4.5 (3.8–5.9) |
| 1 in 10 invalid, `baseline` | 49.0 (45.1–49.4) | 46.8 (39.6–46.8) | 39.9 (39.9–46.2) |
| 1 in 10 invalid, IFMA | 10.8 (10.2–12.3) | 10.6 (9.1–12.1) | 9.3 (8.2–9.6) |

## What each part gains

Zipf keys with a warm cache on the same machine. To filter the noise, each figure is the fifth
percentile of 300 batches in the best of three to five runs.

| Batch size | 30 | 300 | 1,000 |
|---|---|---|---|
| IFMA, everything | 3.96 | 2.32 | 1.91 |
| One signature per lane, no linear combination | 6.70 | 6.24 | 6.28 |
| No shared term per key | 4.02 | 2.47 | 2.20 |
| No key cache | 4.28 | 2.52 | 1.99 |
| Square roots not interleaved | 4.17 | 2.52 | 2.10 |
| Shifts instead of rotations for × 19 | 4.14 | 2.40 | 1.93 |
| AVX2 | 13.0 | 7.0 | 5.4 |
| AVX2 with every product inlined | 16.3 | 7.5 | 5.3 |
| Portable backend on the library's AVX2 code | 14.7 | 11.6 | 9.8 |

The portable backend on an idle Zen 3, which has no IFMA (medians of three runs):

| Batch size | 30 | 300 | 1,000 |
|---|---|---|---|
| `baseline` | 24.4 | 20.2 | 19.2 |
| Portable | 19.4 | 15.3 | 13.2 |
| No key cache | 25.1 | 18.5 | 15.8 |
| No shared term per key | 21.4 | 18.3 | 16.2 |
| 1 in 1,000 invalid | 21.2 | 20.5 | 23.5 |
| The same without bisection | 21.4 | 26.1 | 48.2 |

## Roofline

At a batch of 1,000 with about 600 distinct cached keys, a signature needs about 1,100 IFMA
instructions to decompress R and 2,000 for 5.4 vector additions. At the measured 0.164 ns per
instruction, that is 0.5 µs. Hashing and scalar reduction add about 0.4 µs. The code is a factor of
two from this 0.9 µs; the rest is carries, transposes and copies. An eight-lane SHA-512 could save
at most the 7 to 10% that the profile gives that hash, and was not built.

## Wrong guesses

- IFMA alone seemed enough, until a benchmark machine turned out to be a Zen 3. The AVX2 backend came
  after that, and has been timed only on Zen 5.
- AVX2 loses on small batches (26 against 18 µs at 8), because its 256 doublings do not get cheaper
  with idle lanes. For the same reason, one signature on IFMA took 44 µs against the library's 23.
- The key cache was expected to matter most. Once square roots are vectorized, it gains under 10%.
