# The TypeScript client threw for valid events that a large response had in hex

**Found by** a tester of the history tools. 202 of 800 events of one history page gave `AbiError`.

**Cause.** A node sends hex after 32 MiB of decoded values, which looks like an ABI mismatch.

**Fix.** Histories and `getBlock` read those receipts again by id. Decoding the hex with the loaded ABI was rejected,
because the bytes may be of another deployment.

**Cost.** One request for each such receipt, only in responses above 10 MB.

**Test.** `sdk/typescript/tests/reads.test.ts`, "events that a very large response has in hex are decoded".
