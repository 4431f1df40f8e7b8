# A transaction with surplus signatures was refused as `invalid_max_cpu`

**Found by** a tester of the operator's tools.

**Symptom.** `tx submit` failed when all holders of a 6-of-11 operator had signed.

**Cause.** A simulated `max_cpu_us` covers the bytes of as many signatures as the threshold needs.

**Fix.** `tx submit`, `account import` and the commands that sign at once send only that many. A first attempt
simulated with one placeholder for each key, but the node chooses the placeholders itself.

**Cost.** One more request when several key files are given.

**Test.** `command_answers::all_key_holders_can_sign_although_fewer_suffice`.
