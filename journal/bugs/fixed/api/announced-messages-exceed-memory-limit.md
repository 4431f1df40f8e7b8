# Sockets that announced large messages at once exceeded `api.max_buffered_bytes` many times over

**Found by** a developer who repeated the API tests on two cores:
`unread_sockets_and_incomplete_messages_stay_within_the_memory_limit` failed in 1 of 240 runs, with a peak of
exactly 68 announced messages.

**Cause.** The WebSocket library allocates a message when it sees its header. Every other large allocation waits
while the limit is overdrawn. This one did not, and eviction runs only every 10 ms.

**Fix.** Input that announces a larger message is withheld from the library until there is room.

**Cost.** Such a message waits for the next eviction.

**Test.** `messages_that_are_announced_at_once_stay_within_the_memory_limit`.
