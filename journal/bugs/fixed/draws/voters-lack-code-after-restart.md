# After a rolling restart, a player cancelled losses by costing leaders their views

**Found by** a tester of contract execution.

**Symptom.** 12 wins, 4 losses and 12 cancelled flips.

**Cause.** A starting node compiled only 16 contracts, and none of the deployments that it caught up on, while
leaders that had not restarted timed calls on native code.

**Fix.** A start compiles up to 1,024 contracts with 16 MiB of modules, in their active and pending versions, and
replayed deployments are compiled too. Letting shared code expire was considered: it leaves the same gap for as long
as the expiry takes, and delays each long call of a rarely used contract by a rotation. [A gap
remains](leader-only-caches.md).

A node that installs a snapshot does the same (`node_compiles_the_contracts_of_a_snapshot_before_any_call`).

**Cost.** Background compilation at each start.

**Test.** `start_compiles_every_contract`, `deployment_before_the_start_is_compiled`. The tester's case gave 17
wins, 16 losses and no cancelled flip.

After a rolling upgrade of four producers from 0.3.0 and a switch to version 4, `scripts/check-draws` counted 2,648
wins, 2,552 losses and no cancelled draw. Its best strategy of 1,000 flips won 522. Three views were lost, on a
machine with other load.
