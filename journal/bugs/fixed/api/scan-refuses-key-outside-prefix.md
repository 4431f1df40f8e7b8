# `scanRows` failed with a message about a cursor if `after` was outside `prefix`

**Found by** reading the TypeScript client.

**Symptom.** The error was "cursor: expected the `next_cursor` of a previous page", although the caller had passed no cursor, and
`after` may be any key.

**Cause.** The client sent `after` as the cursor, which a node accepts only within the prefix.

**Fix.** A key before the prefix selects all of its rows, and one after it none.

**Cost.** None.

**Test.** `sdk/typescript/tests/client.test.ts`, "a scan starts after a key that is outside its prefix".
