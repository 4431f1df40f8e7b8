# A passkey that cannot sign uses up a recovery link or a name

**Found by** two models that compared the client with the specification and with public reports, using software authenticators.

**Cause.** The chain requires the specified order of `clientDataJSON`, and nothing checked that before the key was installed. A provider without a
working `getPublicKey` caused a raw error.

**Fix.** `Passkey.create` checks the order in the registration, which needs no further prompt, and fails as `passkey_failed`. It reads the key from the
attestation if `getPublicKey` has none.

**Test.** `passkey-providers.test.ts`, which failed without the fix.

**Cost.** A provider that orders only its assertions differently is not detected.
