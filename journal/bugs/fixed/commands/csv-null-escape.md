# One player's U+0000 kept an export from loading as `jsonb`

**Found by** a tester of histories and exports.

**Symptom.** PostgreSQL refused the whole file.

**Cause.** U+0000 was replaced after a nested value had been serialized, so its escape remained.

**Fix.** The escape is replaced too.

**Cost.** None.

**Test.** `export::formats::tests::cells_tell_numbers_nulls_and_text_apart`.
