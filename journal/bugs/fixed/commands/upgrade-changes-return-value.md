# `contract deploy` accepted a changed return type

**Found by** a tester of the clients.

**Symptom.** After two fields of a return value were swapped, a calling contract charged 9,000 in place of 5.

**Cause.** The check compared only arguments.

**Fix.** It compares return values too. That is a function of its own, because the comparison of arguments is also a
validity rule.

**Cost.** Such an upgrade needs a new action name, or `--force`.

**Test.** `upgrade_checks::changed_return_value_is_refused_by_each_command_that_deploys`.
