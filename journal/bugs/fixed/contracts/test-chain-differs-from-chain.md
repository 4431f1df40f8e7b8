# `TestChain` disagreed with a chain in three ways

**Found by** a model that tested as a game studio.

**Symptom.** `has_error` and `get_events` matched another contract's error code and event name. A paused contract's ticket failed and was used up. An upgrade on a snapshot gave a contract
a draw limit that it did not have, and ended its pause.

**Cause.** A receipt did not know which project a type came from. The sandbox repeated the node's deployment and ticket queue without their conditions.

**Fix.** A derived event or error knows its package, and the chain knows each contract's account and file name. A type matches any contract unless another one is known to be its project, so
a test's own copy of a type still works. The sandbox keeps the pause and the limit, and orders attempts as the node does. A new request carries the aborting contract, so earlier SDKs work unchanged.

**Cost.** A copy of the project's module under another file and account name counts as another project.

**Tests.** `error_and_event_of_another_project_are_not_this_ones`, `paused_contract_keeps_its_ticket_and_an_upgrade_keeps_the_pause` and `only_a_first_deployment_gets_the_default_draw_limit`.
