# A test of the guest's page waits with a string that the page's policy forbids

**Found by** a run of all checks.

**Symptom.** "a key does not count as saved after a refused download" failed once with an `EvalError`.

**Cause.** Playwright's `waitForFunction` evaluates a string again in the page if its first poll is false, and the page's content security policy forbids that.

**Fix.** The test polls the same condition with `page.evaluate`. With the flag delayed by 500 ms, the old wait failed and the new one passed.
