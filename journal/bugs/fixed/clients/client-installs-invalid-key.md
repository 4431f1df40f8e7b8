# The TypeScript client installed values that are no public keys

**Found by** a tester of the clients.

**Symptom.** `createSetKeysAction` with one mistyped digit locked 32 of 32 accounts until a recovery. The commands refused
31 of those values. Release 0.3.0 has the same fault.

**Cause.** The client checked only the length.

**Fix.** `createAddKeyAction` and `createSetKeysAction` throw `invalid_key` unless each key is a point of prime order, as
the commands require. [One in 16 mistyped keys](../commands/mistyped-player-key.md) is such a point.

**Cost.** One scalar multiplication for each key.

**Test.** "a public key that is %s is not installed" in `key-changes.test.ts`.
