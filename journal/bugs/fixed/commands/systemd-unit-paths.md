# `config systemd` wrote a path that systemd ignores

**Found by** a tester of the operator's tools.

**Symptom.** For a data directory with `..`, `systemd-analyze verify` reported that it ignores `ReadWritePaths`,
which leaves the directory read-only.

**Cause.** The path was made absolute but not normalized. The unit also did not wait for the directory's volume.

**Fix.** The part up to the last `..` is resolved, and the unit has `RequiresMountsFor`.

**Cost.** None.

**Test.** `command_answers::systemd_unit_names_the_data_directory_as_systemd_requires`. The unit was not run under
systemd.
