# A lookup of large receipts closes every link in turn

**Found by** a model that stressed nodes with large data. Resending 600 final transactions with 250 KB receipts gave 600 times `unknown`, and cost the gateway eight sessions.

**Cause.** The reply had every entry, exceeded the link's 128 MiB, and was requested again from each successor. Resubmissions, loads of modules and row proofs had no limit of bytes either.

**Fix.** A reply ends at 4 MiB and defers the other ids. The other three are split by size. A reply that the link cannot carry becomes an error.

**Cost.** A round trip for each 4 MiB. A follower of 0.5.0 still sends one reply.

**Test.** `lookup_of_large_entries_takes_several_replies`, seen failing without the fix.
