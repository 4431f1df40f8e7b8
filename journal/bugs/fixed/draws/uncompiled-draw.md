# In the interpreter, only a long losing path ended as `time_exceeded`

**Found by** a tester of contract execution.

**Symptom.** After a restart, 21 wins executed and 12 of 12 first losses were cancelled.

**Cause.** The time that a draw needs was capped at the longest run, so a run drew although it could not finish.

**Fix.** A leader abandons such a run before its draw. A reservation counts towards compiling and sharing its
contract, however little of it is used.

**Cost.** A draw that reserves over 31 million fuel waits a rotation if its contract is not compiled.

**Test.** `long_draw_waits_for_native_code`. In the tester's case, 6 of 6 losses executed.
