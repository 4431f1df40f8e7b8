# The check after an activation compared the new module with itself

**Found by** a tester of the clients.

**Symptom.** `contract deploy` exited with 0 although a changed index without `#[table]` lacked a row from the
deployment delay.

**Cause.** The active module tells the stored entries of such an index, and which lists are already maps. After the
activation, that was the new module.

**Fix.** The second check reads the rows at the last height before the activation, with the previous module.

**Cost.** One request for each block since the activation.

**Test.** `index_without_an_attribute_is_checked_after_the_activation`.
