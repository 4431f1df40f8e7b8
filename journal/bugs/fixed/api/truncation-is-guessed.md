# Exports and the mirror keep hex for valid events of a large block

**Found by** a model that tested the mirror. Beside nine calls with list topics, payments of 12,000 summed to 7,100.

**Cause.** Readers guessed from a response's size whether it had reached the limit of decoded bytes. That limit also counts the memory of topics.

**Fix.** A receipt has `is_truncated`. The guess remains for nodes of 0.5.0, which can still cause this.

**Test.** `page_ends_before_its_values_would_become_hex_and_a_block_marks_them` and `receipt_that_a_large_response_left_undecoded_is_downloaded_again`. They were
written with the fix, and only the tester's script was seen failing.

**Cost.** None.
