# One address's simulations fail other addresses' forwarded requests

**Found by** a model that tested the gateways. Half of another address's simulations, history and block reads got `overloaded`.

**Cause.** All clients shared 1,024 permits, first come, first served. So did lookups and searches.

**Fix.** An address has its own permits, which are at most half of the shared ones. The follower's fair queue then sheds the flood.

**Cost.** A follower can have up to three times as many of a gateway's requests in progress.

**Test.** `forwarded_requests_of_one_address_leave_room_for_another`, seen failing without the fix.
