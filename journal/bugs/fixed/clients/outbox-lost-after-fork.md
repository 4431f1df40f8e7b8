# The Python client's outbox loses pending calls after a fork, and its lock after a read

**Found by** a model that compared the clients with their libraries' documents. A client was created at module level, a forked child
exited, and a transfer that was pending at a kill was paid again. Copying the outbox in its own process let a second client open it. On Mono, a
refused second client did the same, and a refused process stayed refused. With the loop on another thread, every call failed.

**Cause.** An SQLite connection must not cross a fork: the child's exit deleted the log that the parent kept writing. SQLite's lock and
Mono's are POSIX record locks, which end when the process closes any descriptor of the file.

**Fix.** Python closes the connection before each fork and opens it again when needed. Ownership is a `flock` on a second file. A parent that has
used the outbox keeps it; otherwise the first process that uses it gets it, so a daemon and a server with one worker work. A mutex replaces
SQLite's check of the thread. C# refuses a second client of one process before it opens the lock file, releases the lock if its constructor fails,
and on Mono takes the lock again before each write, which fails if another process has taken it after a read of that file.

**Test.** `tests/conformance/cases/test_outbox_lock.py`. All seven cases failed without the fix.

**Cost.** A checkpoint of the outbox at each fork. The tests of the clients need Mono. A fork from C that skips Python's hooks leaves the child with
`storage_failed`.
