# No alert fired when every snapshot failed to reach the archive

**Found by** a tester of the operator's tools. The archive refused snapshot parts and accepted packs.

**Cause.** The rule needed an error in every five minutes, and attempts are at least that far apart.

**Fix.** The rule also holds for an error that follows another within an hour.

**Cost.** Two separate short outages within an hour raise the warning.

**Test.** A case of `MeterchainArchiveFailing` in `monitoring/alerts.test.yml`.
