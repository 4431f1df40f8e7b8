# A repeated call took 61 s once other actions had spent half of the allowance

**Found by** a tester of the clients' fixes, in plain play with an allowance of 20,000 µs.

**Cause.** Each action had its own copy of the allowance, which only its own receipts lowered, and its limit was half of
that. The node refused the limit, and the client replaces a transaction only after its expiry. An exhausted copy was
also reset to infinity, so the second call on an empty allowance waited too.

**Fix.** The client keeps one estimate for each sender and payer. Every simulated call sets it, and the receipt of every
call and submission lowers it. It lasts until others could have spent half of it at 1 ms a second, and at least a minute.
[A faster change elsewhere](outdated-limit-waits-for-expiry.md) needs a read before each call.

**Cost.** Up to one more simulation a minute for a player with a small allowance.

**Test.** `sdk/typescript/tests/allowances.test.ts`.
