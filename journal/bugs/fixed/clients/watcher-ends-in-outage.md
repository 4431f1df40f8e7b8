# Watchers and subscriptions that started during an outage failed for good

**Found by** a tester of the clients. Both rejected after 16 s, and a stored purchase stayed unsent.

**Cause.** Their first request had the ordinary retry timeout.

**Fix.** It is repeated until the signal aborts. A watcher needs none if the chain id is known.

**Cost.** None.

**Test.** `sdk/typescript/tests/outages.test.ts`, "during an outage".
