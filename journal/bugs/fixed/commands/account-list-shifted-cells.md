# An unquoted `1,500` gave an account a balance of 1

**Found by** a tester of the operator's tools.

**Symptom.** `genesis create` exited 0 and read the 500 as the next column.

**Cause.** A row could have more cells than the header if they were empty, which hid a shift into an empty last
column.

**Fix.** A row may not have more cells than the header.

**Cost.** A file whose rows end in a separator that the header lacks is refused.

**Test.** `account_file::tests::row_errors_name_the_line_and_the_cause`.
