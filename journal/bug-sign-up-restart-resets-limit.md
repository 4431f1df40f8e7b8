# A restart of the sign-up service resets each address's hourly count

Status: open.

**Found by** a review of the journal, and confirmed by a tester of access control. With a limit of 2, an address created
4 accounts. The role's daily limit still holds.

**Cause.** The counts are in memory.

**Attempts.** Considered, not built: the service has no data directory, and putting addresses on the chain would publish
them. A player cannot cause a restart.

**Test.** `web/tests/sign-up.test.ts`, "known issue: a new process of the service forgets each address's count".
