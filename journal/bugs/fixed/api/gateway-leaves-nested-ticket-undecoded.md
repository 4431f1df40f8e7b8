# A nested call's ticket has no arguments on a gateway

**Found by** a model that tested the gateways. Its `args` were `null`, and decoded on a follower.

**Cause.** The gateway loaded the modules that a block's calls and events name, and a ticket's event is one of `system`.

**Fix.** It also loads the module of each ticket's contract.

**Cost.** None.

**Test.** `contract_of_a_ticket_that_a_nested_call_commits_is_listed`, seen failing without the fix.
