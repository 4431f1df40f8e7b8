# A guest needs a lost passkey to remove it

**Found by** two models that tested accounts and pages in Chromium. The second found that "Remove all other devices" also removed a passkey that a guest
had just added on this device.

**Cause.** The page preferred the last passkey to the guest's key, whichever had started the session, and kept only the key that signed.

**Fix.** A guest's sign-in forgets that passkey. The page records the passkeys that the browser reports as created on this device, and keeps them. A
removed device no longer offers the buttons, an unconfirmed change says that every device still has access, and a recovery whose second prompt
was cancelled continues with its passkey.

**Test.** The last two tests of `passkeys.test.ts`. Both failed without the fix.

**Cost.** None.
