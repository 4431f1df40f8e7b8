# `contract deploy` accepts a change from a list of pairs to a map

Status: open.

**Found by** a review of the SDK; a tester of histories and exports reproduced it.

**Symptom.** After `Vec<(K, V)>` becomes `BTreeMap<K, V>`, a row with a repeated key fails as `invalid_row`. Its
bytes are intact.

**Cause.** Both types have the same ABI, so the command cannot tell them apart.

**Attempts.** Not fixed yet. Refusing each upgrade of a table whose rows repeat a key would refuse correct lists.
The SDK would have to mark maps in a section of the module, or export a check of each table's rows.

**Test.** `upgrade_checks::known_issue_list_with_repeated_keys_becomes_a_map` is expected to fail.
