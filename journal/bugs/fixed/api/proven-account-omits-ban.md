# `getProvenAccount` showed a banned account like any other

**Found by** a tester of the clients.

**Cause.** The client decoded the record's extension and discarded it.

**Fix.** The result has `is_banned`, as that of `getAccount` has.

**Cost.** None.

**Test.** `sdk/typescript/tests/formats.test.ts`, "the extensions of format 2 have the same bytes".
