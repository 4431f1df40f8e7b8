# Calls whose key was no longer valid kept their space and their pending bills until they expired

A tester of access control found it three ways. About 120 accounts queued calls behind their own `set_keys`, and kept a pool full for free.
Two calls at the end of a session locked their player out with `pending_limit` for 57 s. After a ban, every leader verified the account's 100,000 calls again.

**Cause.** Only inclusion and expiry removed an entry. A leader skips an unauthorized call without a receipt.

**Fix.** A final block makes the pool check again the entries of each account whose keys or ban it changed, and those whose session has ended.
After a snapshot or an epoch change it checks all. An invalid entry is removed, but its id stays `pending`, and a resubmission is not refused:
another node's copy runs if the key is restored. Those that the node [cannot keep](../clients/dropped-call-stays-pending.md) become `unknown`.

**Cost.** One more account read for each admission, and one more pass over the entries for each block. Neither was timed.
A call that was removed by a ban runs after the ban only if its client sends it again.

**Tests.** `crates/mempool/tests/mempool/authorization.rs`. In the tester's runs, the pool then held 0 bytes, and the nodes used 0.2 cores instead of 1.
