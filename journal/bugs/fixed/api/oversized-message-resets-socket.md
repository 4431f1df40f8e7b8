# The sender of an oversized socket message got a reset instead of close code 1009

**Found by** CI: `invalid_message_closes_the_socket` failed with `BrokenPipe` in 91 of 200 runs.

**Cause.** After sending its close frame, the node waited for the client's through the WebSocket library. The
library reads nothing after an oversized frame, so the wait ended at once, and closing a socket with unread
input resets it.

**Fix.** The node discards raw input until its own frame meter has seen the client's close frame. It waits 1 s
between messages, and up to 30 s for one that is still arriving. Half-closing first was rejected, because a
proxy may then close the client's side.

**Cost.** A dismissed client that keeps sending holds its connection for up to 30 s.

**Test.** `sender_of_a_message_that_exceeds_the_socket_buffers_gets_the_close_code`.
