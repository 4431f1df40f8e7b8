# The load generator signs with consecutive nonces

**Problem.** `bench` cost 30 to 45 µs for each transaction in batches, so 250,000 a second would have needed about ten cores. A machine
with two 14-core producers has four left. Most of that time was one scalar multiplication and one field inversion for each signature.

| Option | Verdict |
|---|---|
| Sign the whole run in advance | Not built. 150 s at 250,000 a second are 37.5 million transactions: about 7 GB and three minutes on four cores. Their expiry slots would have to be guessed before the signing has ended |
| A pool of nonces that are used again | Not built. Repeated `R` values would compress, and so flatter the size of the history |
| **Consecutive nonces, compressed in batches of 256** | One point addition for each signature. Every `R` differs, and a verifier does the same work as for any other signature |

Related nonces reveal the key. `DevnetSigner` is therefore made from an account's name alone, and keys from `--key-file` sign as usual.
The keys of the busiest accounts are derived before the schedule starts.

**Result.** 320,000 `arcade` transactions of 20,000 accounts at 40,000 a second, in batches, three alternating runs on eight shared cores.
The CPU time of the whole command, its start included, was 37.8 to 39.0 µs for each transaction before, and 15.1 to 17.7 µs after.
About a quarter of the rest is the kernel, which wakes threads for a request every 2 ms.

## Regions on one machine

A listener cannot tell which node has dialled it, and so which delay applies. Each region therefore has a loopback address, on which its nodes
listen and from which they dial. `tc netem` would give real congestion control, but needs root. Applying both directions' delay at the dialler would need
a second queue that reads ahead, and putting the whole round trip into one direction would skew the producers' clock readings.
