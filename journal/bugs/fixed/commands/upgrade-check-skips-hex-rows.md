# The upgrade check skipped rows without a JSON form

**Found by** a tester of the clients' answers, by reading.

**Symptom.** A changed index function, and a list with a repeated key that became a map, were accepted if the
affected row's JSON exceeded 128 bytes for each of its bytes.

**Cause.** The API returns such a row as `value_hex`, and both checks read only `value`.

**Fix.** The index check passes the row's bytes to the module. The map check needs the JSON, so it refuses.

**Cost.** Turning a list into a map needs `--force` if the table has such a row.

**Test.** `row_without_a_json_form_is_checked`.
