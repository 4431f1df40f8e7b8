# A player's text, a field's name or an ordinary certificate stops the mirror

**Found by** the same two models. 3,000 characters in an indexed column ended it at every start. So did a field `True` in SQLite. It refused the
certificate of PostgreSQL's manual and common options of libpq. A field `mro` broke the generated Python module.

**Cause.** A B-tree entry holds 2,704 bytes. `WHERE true` can name a column in SQLite. The verifier refuses an authority as a server's certificate.
`dataclass` took `type.mro` for a default.

**Fix.** The mirror reads which text columns have a B-tree, cuts longer values there, and keeps the original in `_exact`, as for U+0000. A value that still
does not fit is retried with a warning, which also picks up a new index. A server whose own certificate is in `sslrootcert` is accepted. `sslcert`, `sslkey`
and four other options work, and the refusal of another names it.

**Test.** `indexed_text_a_long_query_and_a_column_named_true…`, `mirror_checks_the_server_the_password_and_the_database` with such a certificate, and the
conformance cases with a field `mro`. There is also `mirror_verifies_an_issued_certificate_and_presents_its_own`. All failed without the fix, the first at its
first case.

**Cost.** An indexed column has only the first 2,600 bytes of a text, shared among the index's columns. Such tuples are copied once more. Later fixes handle
[unique indexes](cut-texts-violate-unique-index.md) and [those on an expression or on JSON](expression-index-stalls-mirror.md).
