# The season's page loses calls, results and clicks

**Found by** a model that played it in Chromium. A reload left a raw error and then allowed a second purchase. Results vanished, 8 of 35 presses did nothing,
an outage left old data or a blank page, a second tap bought again, and another tab could buy after a sign-out.

**Cause.** The page ran no watcher, read no history, replaced every button after each change, and knew only a few error codes.

**Fix.** It uses the client's `watchTransactions`, as the game does, and starts its results from the player's history. Lists keep their elements. A
loader waits for a node, and a notice shows an outage. Controls stay disabled for 500 ms, and get the focus back. A sign-out removes the session's
key and reloads every tab. An ended session can be renewed in place, and a prize whose transfer failed is listed as owed.

**Test.** The last three tests of `season.test.ts`. All failed without the fix. The list of owed prizes has no test.

**Cost.** A request for the status every 5 s, and a passkey prompt at the sign-out.
