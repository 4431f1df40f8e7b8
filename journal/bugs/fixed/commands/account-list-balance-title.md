# The column `Balance (coins)` was ignored

**Found by** a tester of the operator's tools.

**Symptom.** `genesis create` exited 0, and every balance was 0.

**Cause.** Only a misspelling of `used_us` was refused.

**Fix.** An unknown title with `balance` or `coin` in it is refused unless the list has the column `balance`.

**Cost.** None.

**Test.** `account_file::tests::header_errors_name_the_column`.
