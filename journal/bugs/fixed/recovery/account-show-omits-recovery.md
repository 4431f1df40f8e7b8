# `account show` omitted a role's right to recover accounts

**Found by** a tester of the pages.

**Symptom.** The explorer listed the right and the command did not.

**Cause.** `describe_role` predates it.

**Fix.** It is listed with its limit.

**Cost.** None.

**Test.** `command_answers::account_show_lists_the_right_to_recover`.
