# A change of keys that was repeated after a reload ran twice, or was reported as refused

**Found by** a tester of the clients, under protocol version 4. A repeated recovery brought back a key that the owner
had revoked.

**Cause.** The client compared calls including the account base that it appends. The first transaction changes that
base, so the repeated call looked different.

**Fix.** The comparison omits the base of `set_keys` and `add_key`.

**Cost.** None.

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "is not repeated after a reload, although it has changed the
account".
