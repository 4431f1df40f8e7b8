# The season's page reports a removal of devices that it has not made

**Found by** a model that tested the fixes of the clients in Chromium. The player clicked "Remove all other devices" and reloaded before the result. A second
device signed in. The next click ended without an error, and that device kept its session.

**Cause.** Both removals list the same keys, so the client reported the first as pending. The page collected its receipt and took it for its own.

**Fix.** The page collects the earlier outcome, whatever it is, and then removes again. The other users of that error were read: the game's page already repeats
the removal, and an earlier payment of a prize or addition of the same session has the effect that the caller wants.

**Test.** In `season.test.ts`, "a removal of the other devices takes effect…". It failed without the fix.

**Cost.** A second transaction after such a reload, even if no device has signed in.
