# A settlement treated a nested commit as a direct call

**Found by** a model that tested access rights.

**Symptom.** Another game's session key called its own contract, which called a game that committed a ticket. `get_direct_sender()` passed in the settlement, which destroyed the player's item.

**Cause.** A ticket stored no caller.

**Fix.** Under version 6 it stores the caller of the committing action, and `get_caller` returns that in every attempt. The action still runs at the top level, so it can draw. A ticket from
version 5 has no caller, and no policy can tell a harmful nested commit from an intended one there.

**Cost.** Such a ticket has the caller's name in addition. A contract that relied on the guard passing must use `get_sender`.

**Test.** `every_attempt_sees_the_caller_of_its_commit`, which was seen failing without the fix.
