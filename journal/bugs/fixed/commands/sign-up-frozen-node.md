# The sign-up service waited for a frozen node

**Found by** a tester of the pages, in Chromium. `/game` sent no byte in 30 s, and a sign-up took 20 s. Without any
node, `/game` showed raw JSON.

**Cause.** Forwarding had only a connect timeout, and tried silent nodes before stale ones.

**Fix.** A request leaves a node after two unanswered health checks, or 15 if no other answers. Silent nodes come last.
A sign-up selects another node after 2 s, and answers within 28 s. A fixed timeout would end waits for finality.

**Cost.** None.

**Test.** `web/tests/sign-up.test.ts`, "the service leaves a frozen node".
