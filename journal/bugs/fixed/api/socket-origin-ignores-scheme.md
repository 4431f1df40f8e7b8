# A page without TLS counted as the same origin as a socket with TLS

**Found by** a tester of access rules.

**Cause.** The check compared only the host.

**Fix.** If the node has TLS, or `X-Forwarded-Proto` says so, the origin must have `https`. Both proxy
configurations set that header.

**Cost.** None.

**Test.** `page_without_tls_is_not_the_origin_of_a_socket_with_tls`.
