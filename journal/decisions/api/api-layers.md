# The API's modules form layers

## The problem

By their imports, 40 of the crate's files formed one cycle. `Context` held every cache and the delivery state, and each of those took a
`&Context` to reach the others. Feeds also imported a route's `load_block` and two timeouts of `http`. Moving the files into `http/`, `feeds/` and
`queries/` had not changed that.

## The decision

`StateSource` owns the final head, the stored blocks and their indexes, and knows no client. Each cache takes only what it reads. Delivery uses
`StateSource` and the connection table. `Context` adds the limits and the pools, feeds use it, and nothing but `Api` uses `http`. The largest cycle
now has 2 files, `history_lookup` and `transaction_tracker`. The crate's 111 integration tests passed unchanged.

A gateway that executes nothing must replace two things: `StateSource`, and the admission behind `feeds/submission.rs`.

| Option | Result |
|---|---|
| Traits for both now | Each would have one implementation, and its methods would be a guess: routes still read `ChainState` directly |
| `Context` dereferences to `StateSource` | Far fewer changed lines, but a search would no longer find what a gateway must supply |
| Delivery stays in `feeds` | `Context` holds its state and feeds use `Context`, so the directories would still form a cycle |
