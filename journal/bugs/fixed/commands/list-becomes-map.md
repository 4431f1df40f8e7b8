# `contract deploy` accepted a change from a list with repeated keys to a map

**Found by** a review of the SDK; a tester of histories and exports reproduced it.

**Symptom.** After `Vec<(K, V)>` became `BTreeMap<K, V>`, a row with a repeated key failed as `invalid_row`.

**Cause.** Both types have the same ABI.

**Fix.** The SDK marks maps in the section `meterchain.maps`, and the command checks the stored rows of each table
whose marks change. A new ABI type would have needed a protocol version. Rows written between the check and the
activation are not covered.

**Cost.** A scan of each such table, also at the first upgrade with this SDK.

**Test.** `list_becomes_a_map_only_without_repeated_keys`.
