# Four commands omitted `"stale": true` from their JSON

**Found by** a tester of the clients.

**Symptom.** On a halted chain, `contract view`, `contract call --simulate`, `tx list-owed` and `contract query
CONTRACT` warned only on stderr.

**Cause.** They did not call `mark_staleness`.

**Fix.** They do. `tx list-owed` prints an array, and an object would break its readers, so it marks each call, and
fails if there is none to mark.

**Cost.** `tx list-owed --json` fails on a halted chain that owes nothing.

**Test.** `command_answers::each_json_answer_of_stale_nodes_is_marked`.
