# An export wrote the valid values of a large response as hex

**Found by** a tester of reports and archives.

**Symptom.** 201 of 800 events were hex, with exit code 0.

**Cause.** A node decodes at most 32 MiB for one response, and the export took each hex field for a mismatch with
the ABI.

**Fix.** If a response of at least 16 MiB has a hex field, the export downloads that receipt by itself. Doing so for
smaller responses would cost a request for each transaction of a contract without an ABI. A single transaction that
decodes to more than 32 MiB stays hex, because failing would let one player block every export.

**Cost.** One request for each such receipt.

**Test.** `export_consistency::receipt_that_a_large_response_left_undecoded_is_downloaded_again`.
