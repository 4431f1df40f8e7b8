# The Python and C# clients retry a socket's limits silently

**Found by** a model that tested the clients. The 65th feed waited without an error. A call whose simulation exceeded a socket's message closed the
shared socket for 15 s, and failed as `unreachable`.

**Cause.** Both refusals counted as failures of the node.

**Fix.** A full socket is replaced for new operations, and stays open for its feeds. An oversized request fails at once as `request_too_large`, and
names `max_cpu_us`, with which the call needs no simulation.

**Test.** The conformance cases `test_client_has_more_feeds_than_one_socket` and `test_simulation_above_the_limit_of_a_message_is_refused_at_once`. Both failed
for both clients without the fix.

**Cost.** One socket for each 64 feeds.
