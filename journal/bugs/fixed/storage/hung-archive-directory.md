# Requests for archived blocks got no answer while the archive's directory hung

**Found by** a tester of external failures. No error was counted either.

**Cause.** Calls to the file system had no timeout.

**Fix.** Each call runs on a thread of its own, which is abandoned after 10 seconds for a read. With eight such
threads, calls fail at once.

**Cost.** One thread start for each call.

**Test.** `a_blocked_read_of_a_directory_fails_and_is_counted`.
