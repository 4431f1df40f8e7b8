# A history page gave valid values as hex, and exports wrote them

**Found by** a tester of reports: 201 of 800 exported events were hex.

**Cause.** A response decodes at most 32 MiB, and a page was limited only by its 8 MiB of raw bytes.

**Fix.** A page ends before the transaction that reaches the limit.

**Cost.** Such a page is searched and decoded twice.

**Test.** `page_ends_before_its_values_would_become_hex`.
