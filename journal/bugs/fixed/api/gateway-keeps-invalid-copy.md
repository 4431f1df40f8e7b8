# An invalid copy replaces a gateway's pending transaction

**Found by** a model that checked recorded client traffic against the promises. After a copy with a wrong signature or sponsor and a failover, the valid call expired.

**Cause.** A follower answers `pending` to any copy of an id that it holds, and the gateway kept the latest copy.

**Fix.** The follower names the copies that its mempool keeps, and the gateway keeps those. Keeping the first copy would not do: it is the invalid one if the follower got the valid one elsewhere. With a follower of 0.5.0 the gateway keeps the first and the latest.

**Cost.** A new variant of the link's reply, and one lookup in the mempool for each submission.

**Test.** `invalid_copies_do_not_replace_a_pending_transaction`, seen failing without the fix.
