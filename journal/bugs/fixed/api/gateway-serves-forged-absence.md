# A follower's error passes for a verified absence

**Found by** a model that tested the gateways. A proxy answered a read with `height` with `404 unknown_row`, and the gateway passed that on without `Meterchain-Verified: false`.

**Cause.** A follower's error reached the client with its own status and code. Lookups and feeds did the same, so it could also claim `branch_abandoned`.

**Fix.** `RemoteError::to_failure` passes on only the six codes that say that a node cannot answer, each with its fixed status. Any other becomes `follower_unavailable`.

**Cost.** A new code of that kind must be added to the list.

**Test.** `no_field_can_be_forged`, seen failing with only this fix removed.
