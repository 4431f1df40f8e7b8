# A Parquet export of a 12 MB table needed 4.3 GiB

**Found by** a tester of reports and archives.

**Symptom.** Under a limit of 2 GiB the command aborted, also when resumed.

**Cause.** A row group held 65,536 rows as JSON trees, whatever their size.

**Fix.** A group holds each cell as text, and ends at 32 MiB.

**Cost.** Wide tables have more row groups.

**Test.** `export_consistency::row_group_is_limited_in_bytes`.
