# A restore from the archive exited 0 with nothing or a part restored

**Found by** a tester of external failures. After one S3 error in a snapshot, `blocks import --from-archive`
reported height 0 and succeeded. A missing pack ended it alike.

**Cause.** A failed snapshot was only logged, and a missing pack counted as the end of the archive.

**Fix.** The command first finds the last block that is not abandoned, and fails unless it reaches that. It also
fails for an archive without blocks.

**Cost.** One more listing.

**Test.** `an_import_that_ends_before_the_archive_does_fails`.
