# An accepted upgrade made owed calls fail for good

**Found by** a tester of the clients, by reading.

**Symptom.** After an upgrade that appended an argument to an action, or removed it, no owed call of it could succeed.

**Cause.** Both changes count as compatible, because nothing is misread and a client can sign again. Nobody can
encode an owed call again.

**Fix.** For such an upgrade the commands list the owed calls, and refuse if the previous module decodes one that the
new module does not. They check again after the activation. They cannot know which contracts will send the old
arguments later.

**Cost.** Such an upgrade reads all owed calls of the chain.

**Test.** `upgrade_keeps_the_actions_of_owed_calls`.
