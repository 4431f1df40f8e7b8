# Only `contract deploy` refused a module that cancels a draw

**Found by** a tester who followed the manual.

**Symptom.** A coin flip that calls `invoke` on its losing path, built by Cargo alone, was deployed by `tx sign | tx
send`. Of 300 flips, 153 won, 147 failed, and no loss stood.

**Cause.** The checks of draw paths and topics were in `contract deploy`, and not in the `check_call` that all commands
share. `genesis create` lacked them too, and `tx send --force` skipped even the overflow check, which `contract deploy
--force` keeps.

**Fix.** `check_deployed_module` validates the module under the chain's rules and runs these checks for `contract
deploy`, `contract call`, `tx sign`, `tx send`, `tx submit` and `genesis create`. `--force` skips only the upgrade
checks. `genesis check` is unchanged, because a running chain cannot change its genesis.

**Cost.** One more request and one more validation of the module for each deployment. No command overrules the check.

**Test.** `each_command_that_deploys_refuses_a_call_that_would_cancel_a_draw`.
