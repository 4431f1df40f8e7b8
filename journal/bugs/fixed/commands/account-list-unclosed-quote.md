# A stray double quote dropped the rest of an account list

**Found by** a tester of the operator's tools.

**Symptom.** With the nickname `"Ace` in an ignored column, `account import` and `genesis create` took 5 of 40
accounts and exited 0.

**Cause.** The CSV reader takes everything up to the next quote, or the end of the file, as one cell, and nothing
read an ignored column.

**Fix.** A quote that is never closed is refused. The `csv` crate does not report one, so a sentinel record is
appended and must come back whole. Two stray quotes close each other, so a record is also refused if more than one
of its lines has a name and an allowance. A note of several lines still passes.

**Cost.** None.

**Test.** `account_file::tests::no_account_is_lost_in_a_quoted_cell_or_above_the_header`.
