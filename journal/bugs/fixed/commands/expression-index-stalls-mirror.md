# A long value under an index on an expression or on JSON holds the mirror up

**Found by** the model that [cut indexed texts](mirror-stops-on-values.md), as what that fix left open. Any player could stall a mirror that had an index on `lower(name)`.

**Cause.** Only the database knows the size of an expression, so the mirror retried the same tuple until the index was dropped.

**Fix.** After such a refusal the transaction runs again with savepoints, and finds the refused tuples by bisection. In their indexed columns, texts and strings within JSON are cut to
1,024 bytes, then to 128, and finally longer JSON becomes null. `_exact` has the originals. Cutting beforehand was rejected: it would change large documents of which an index
reads only one short field.

**Test.** `only_values_that_an_index_on_an_expression_or_on_json_refuses_are_cut` failed without the fix.

**Cost.** Such a transaction runs twice, with up to two small `COPY` statements for each level of the bisection and refused tuple. Its time under a flood of such values was not measured.
An expression that fails for a value, such as a cast, still ends the mirror.
