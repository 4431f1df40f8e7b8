# `getRow` failed for a table whose key is `()`

**Found by** a tester of the clients. It gave `not_found`.

**Cause.** No key parts gave an empty path segment.

**Fix.** The client sends `[]`.

**Cost.** None.

**Test.** `sdk/typescript/tests/reads.test.ts`, "the row of a table without key parts is read".
