# After the Back button, a page got old answers that were marked as current

**Found by** a tester of the clients. Chromium answered API requests from its cache.

**Cause.** A history navigation uses cached responses of any age.

**Fix.** The client sends each request with `cache: "no-store"`.

**Cost.** Browsers do not cache blocks for the client.

**Test.** `sdk/typescript/tests/reads.test.ts`, "no request may be answered from a browser's cache".
