# Thousands of modules that take turns are loaded again for each call

Status: open. No fix was attempted.

**Found by** a model that scheduled calls in 3,000 contracts. They drained at 100 a second instead of 6,000.

**Cause.** The cache holds 128 MiB of interpreted code, which is about 1,000 modules of 20 KB. Scheduled calls go through the contracts in turn, so each finds its module evicted, and the eviction also
forgets the work that would get it compiled. Their eighth of a slot then fits about 48 calls. Transactions are not delayed, because that share bounds the time.

The `scheduled_cost` example, changed to give each contract a module of its own and to compile nothing, took this long for one call on a busy machine:

| Modules | Building | Replaying |
|---|---|---|
| 3,000 of 0.7 KB | 54 µs | 29 µs |
| 500 of 20 KB | 30 µs | 23 µs |
| 3,000 of 20 KB | 1,317 µs | 1,278 µs |

**Why it is open.** A larger cache only moves the limit, at the cost of every node's memory. Another order of eviction would save at most a third of those loads. Running several of a contract's calls in one turn helps only contracts that have several due.

**Test.** `known_issue_3000_contracts_that_take_turns_load_no_module_for_most_calls`, at a hundredth of the size.
