# A socket's request ignores the connection's minimum height

**Found by** a model that checked recorded client traffic against the promises. A submission in a `request` got `unknown_account` from a state below the height of `set_min_height`.

**Cause.** The request was built without `Meterchain-Min-Height`.

**Fix.** It has the connection's minimum height.

**Cost.** A request that follows a receipt waits for that block's replay, for up to 1 s.

**Test.** `request_on_a_socket_has_the_minimum_height_of_its_connection`, seen failing without the fix.
