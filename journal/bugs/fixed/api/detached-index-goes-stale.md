# An index that left its table stayed readable and went stale

**Found by** a tester of the clients, by reading.

**Symptom.** An upgrade that kept `#[table]` on an `Index`, but took it out of `IndexedTable::new`, was accepted.
Clients then listed entries that no write updated. Attaching it again was accepted too, with the entry of a removed row.

**Cause.** The check took a declaration in the ABI for a maintained index, and looked only for missing entries.

**Fix.** The check asks the active module which indexes it maintains, and refuses a module that still declares one
without maintaining it. It also refuses an index with more entries than its table has rows.

**Cost.** One more download of the active module. A rollback to a module of release 0.2.0's SDK, which does not
export its indexes, needs `--force`. An index that was never attached is not detected; it is always empty.

**Test.** `declared_index_stays_attached_to_its_table`.
