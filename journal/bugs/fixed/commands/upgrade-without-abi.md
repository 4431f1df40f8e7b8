# A module without an ABI skipped every upgrade check

**Found by** a tester's reading of the code; a developer reproduced it.

**Symptom.** `contract call system deploy` replaced a contract that has tables by a module without an ABI,
unchecked.

**Cause.** An unreadable ABI counted as nothing to compare.

**Fix.** The upgrade is refused if the latest version has an ABI.

**Cost.** None.

**Test.** `upgrade_checks::module_without_an_abi_does_not_skip_the_checks`.
