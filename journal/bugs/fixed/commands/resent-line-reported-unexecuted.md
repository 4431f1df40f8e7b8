# A repeated `tx send` reported "did not execute" for a payment that then executed

**Found by** a tester of the clients.

**Symptom.** The first copy waited at a follower that was cut off. The second was refused because the contract was
paused.

**Cause.** `tx send` counted a refusal like an expiry, although it cannot know whether its input was sent before.

**Fix.** Refusals are counted by themselves, and the error says that an earlier copy can execute until it expires.
The command never signs a replacement. Waiting for the expiry would decide the matter, but would hold a script for a
minute at each refused line.

**Cost.** None.

**Test.** `command_answers::refused_line_is_not_counted_as_unexecuted`.
