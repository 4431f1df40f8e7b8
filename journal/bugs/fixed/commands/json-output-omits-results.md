# `tx send --json` printed nothing although transactions had executed

**Found by** a tester of the clients.

**Symptom.** With the last of 1,200 lines cut short, 1,199 transfers executed and stdout was empty.

**Cause.** `tx send` and `tx sign` returned their error before they printed the array.

**Fix.** Both print the array first. The error of `tx send` also counts the earlier unknown and refused results, and
says that a refused line which was sent before can still execute.

**Cost.** None.

**Test.** `command_answers::json_output_keeps_the_results_before_an_invalid_line`.
