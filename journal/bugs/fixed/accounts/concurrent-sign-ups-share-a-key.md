# Concurrent sign-ups give one key several accounts

**Found by** a model that tested accounts and rights.

**Symptom.** Eight requests at once, with one key and eight names, all succeeded. In sequence, seven get 409.

**Cause.** The service locked only the name, and looked the key up in the final state.

**Fix.** It locks the name and then the key, until the creation is final. Requests with one key therefore wait for each other.

**Test.** "concurrent sign-ups with one key create one account" got four times 200 without the fix.
