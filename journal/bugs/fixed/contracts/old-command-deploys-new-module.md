# The commands of 0.4.0 deploy a module that needs checks which they lack

**Found by** the [review of rows and indexes](../../../reviews/rows-and-browser-store.md). With `contract deploy --module`, a table that became hashed
lost its rows, and a changed index kept its order.

**Cause.** Only the new command makes those checks, and nothing told the old one.

**Fix.** Those commands accept a module of the SDK only with a stack of exactly 32,768 bytes. `contract build` now starts the stack 16 bytes lower if a
module has a hashed table or an index. A check on the node was rejected: it cannot tell which command has signed, except by a missing
observed slot, which would also refuse other signers.

**Test.** `module_whose_upgrade_needs_checks_fails_the_stack_check_of_release_0_4_0`, which failed without the fix. The released binary of 0.4.0 refuses such a module.

**Cost.** The commands of 0.5.0 refuse it too. A module that 0.5.0 or Cargo alone has built is not marked.
