# An event of another project was absent from feeds and topic history

**Found by** a tester of the clients.

**Symptom.** Its receipt had only `data_hex`, and no topics.

**Cause.** A project that is a dependency declares no ABI, but its events could still be emitted.

**Fix.** Their `emit` calls an import that no valid module has, so `contract build` refuses exactly the modules that
can reach it. Keeping the declarations would add events that the contract never emits, whose names can collide with
its own.

**Cost.** Such a contract must declare the event itself.

**Test.** `module_does_not_build_if_its_abi_would_lack_an_event_or_an_index`.
