# A version that did not declare a table or an event hid a new index or a removed topic

**Found by** a tester of histories and exports.

**Symptom.** After such a version, an index on the table listed 0 of 2 rows, and searches by the topic missed
events.

**Cause.** Indexes and topics were compared only with the active version.

**Fix.** Topics are compared with the latest version that declared the event. An index is refused on a table that an
earlier version declared and the latest one does not.

**Cost.** One module download for each version that is compared.

**Test.** `upgrade_checks::version_without_a_table_or_event_hides_no_change`.
