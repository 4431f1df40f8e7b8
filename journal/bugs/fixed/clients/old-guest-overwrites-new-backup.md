# Saving or removing one guest's key destroyed the only copy of another's

**Found by** a tester of the browser outbox, who removed guest A, signed up as B and killed Chromium's storage process.
`localStorage` returned to A, and the open page showed A. **Save the key** or **Remove the key** then overwrote B's backup.

**Cause.** [The earlier fix](new-guest-overwrites-backup.md) restored the backup only before storing a new key. A
change of state and a removal wrote it unconditionally.

**Fix.** Both check the backup in the transaction that writes it. If it has a key that `localStorage` does not know, that
key stays and is restored.

**Cost.** If the backup's write failed when a key was replaced, removing the new key brings the replaced one back, and
the player has to remove that too.

**Test.** `web/tests/guest.test.ts`, "…of an earlier guest that a crash has brought back…".
