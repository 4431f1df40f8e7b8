# A prepared grant reached a key that was added meanwhile

**Found by** a tester of accounts and rights.

**Symptom.** A recovery role added its key to an account while `set-role` for it was being signed, and gained the
role.

**Cause.** The file recorded the replaced role, but not who receives the new one. Allowances, quotas, the right to
deploy and lifted bans were alike.

**Fix.** Every grant records the account's full keys and threshold, which `tx show` prints and `tx submit` checks
under all protocol versions. Restrictions do not, or an account could evade a ban by changing its keys.

**Cost.** A grant that 0.3.0 prepared must be prepared again.

**Test.** `prepared_grant_reaches_no_key_that_was_added_meanwhile`,
`new_key_stops_a_pending_grant_but_no_restriction`.
