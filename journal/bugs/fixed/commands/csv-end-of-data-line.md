# One player's line `\.` kept an export from loading with `psql`

**Found by** a tester of histories and exports.

**Symptom.** `\copy` of PostgreSQL 15 loaded no row.

**Cause.** `psql` before version 18 ends the data at such a line, even within quotes.

**Fix.** The line gets an apostrophe, like text that a spreadsheet would evaluate. So does one that already has
apostrophes, which keeps the change reversible. Closing the quotes around the line would keep the text in
PostgreSQL, but is not valid CSV elsewhere.

**Cost.** Such a text differs in CSV. Parquet has it unchanged.

**Test.** `export::formats::tests::cells_tell_numbers_nulls_and_text_apart`.
