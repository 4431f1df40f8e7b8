# After a failed sync, the Python client sends a call that it has reported as not sent

**Found by** a model that injected `EIO` into one sync of the outbox. The call failed as `storage_failed`, the next process sent it, and the
program's repetition paid again.

**Cause.** SQLite recovers a commit whose sync has failed. By reading, the C# client also left its file if a step after the rename failed.

**Fix.** After an I/O error of that write, or in C# if the file exists, the transaction is pending and its outcome unknown.

**Test.** The case `failed_sync` of `test_outbox_lock.py`, which failed without the fix. The C# branch has no test, because .NET reports no failed sync.

**Cost.** None.
