# Accounts above the header of a list were dropped

**Found by** a tester of the operator's tools.

**Symptom.** In a file sorted together with its header, 20 of 40 accounts were imported, with exit code 0.

**Cause.** Up to 49 records before the header were discarded as titles.

**Fix.** A record before the header that has a name and an allowance refuses the file, and the message names its
line.

**Cost.** A title such as `Players,2027` is ambiguous, and is refused too.

**Test.** `account_file::tests::no_account_is_lost_in_a_quoted_cell_or_above_the_header`.
