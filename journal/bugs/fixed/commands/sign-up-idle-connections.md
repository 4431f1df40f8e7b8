# The sign-up service kept silent connections for ever

**Found by** reading. No client was seen to do it.

**Cause.** `axum::serve` sets no timer, and bodies had no timeout.

**Fix.** Headers, and a body that the service buffers, must arrive within 30 s.

**Cost.** The service speaks only HTTP/1.1.

**Test.** `connection_without_complete_headers_is_closed`.
