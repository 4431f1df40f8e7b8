# `deploy` did not check the indexes of a table whose type had a path or an alias

**Found by** a tester of the clients.

**Symptom.** A new index listed 0 of 2 rows.

**Cause.** `#[table]` recognized an `IndexedTable` by its first token.

**Fix.** Any other spelling is a compile error. A macro cannot select an export by type, and one for every table
would enlarge every module.

**Cost.** Such a declaration must be rewritten.

**Test.** `module_does_not_build_if_its_abi_would_lack_an_event_or_an_index`.
