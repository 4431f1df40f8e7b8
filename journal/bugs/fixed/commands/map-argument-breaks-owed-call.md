# `contract deploy` accepted a map argument that an owed call cannot fill

**Found by** a tester who followed the manual.

**Symptom.** After an argument changed from `Vec<(K, V)>` to `BTreeMap<K, V>`, each retry of an owed call with a
repeated key failed as `invalid_arguments`.

**Cause.** Both types have the same ABI, and the section `meterchain.maps` described only tables.

**Fix.** The SDK also marks the maps of each action's arguments there, and the check of owed calls looks for repeated
keys where the marks change. A module from an earlier SDK has no marks, so an upgrade to it is not covered.

**Failed attempts.** A declaration beside the action's own reordered the ABI documents of `arcade.wasm`, and so changed
its hash. Inside the exported function it changes no byte of that module.

**Cost.** A download of the previous module if an action takes a map.

**Test.** `list_argument_becomes_a_map_only_if_no_owed_call_repeats_a_key`.
