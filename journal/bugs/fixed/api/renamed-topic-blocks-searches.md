# Renaming a topic field made every earlier range unsearchable

**Found by** a tester of history and exports.

**Cause.** Topics were compared by name, also with a deployment that has no field of that name.

**Fix.** If the events have the same types, a renamed field is found by its index. A field that a deployment
lacks is no missing topic.

**Cost.** None.

**Test.** `renamed_topic_leaves_every_range_complete`.
