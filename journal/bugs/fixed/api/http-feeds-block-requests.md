# Six feeds over HTTP/1.1 blocked a browser's reads and calls

**Found by** a tester of the browser clients. After a node's restart of 3 s, every read in Firefox failed for the 163 s
observed. In Chromium, 70 feeds did so without a fault.

**Cause.** Without a WebSocket, each feed held one of the six connections that a browser opens to a host. It left that
only for an open WebSocket, which Firefox then never got.

**Fix.** In a page that uses HTTP/1.1, a stream closes 2 s after its first block, and resumes behind the waiting
requests. A timer does so, because the feed's consumer may itself be waiting for a read.

**Cost.** Such a feed opens a connection every 2 s, and with six of them a request can wait that long. A page that
came over HTTP/2 cannot tell that an `https` node of another origin lacks it, and keeps its streams open, as a worker does.

**Test.** `web/tests/tabs.test.ts`, "eight feeds over HTTP/1.1…".
