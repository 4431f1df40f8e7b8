# After the site's data was cleared, an open tab dropped its next write to IndexedDB

**Found by** a tester of the browser clients. A transfer had no backup, so after a crash it was paid twice. A guest's
removed key came back.

**Cause.** The browser closes the connection. The update that noticed this only discarded the connection.

**Fix.** That update runs again on a new connection. It costs nothing.

**Test.** `web/tests/tabs.test.ts`, "a call has a backup after the browser has closed…".
