# After an appended field, TypeScript clients with the earlier ABI cannot read the table

**Found by** a model that followed the guides as a studio would.

**Cause.** The client expected a row's JSON properties in the order of their declaration. A node sorts them, and the test's fields were in both orders.

**Fix.** It selects its fields by name.

**Test.** `row-layouts.test.ts`, whose appended field now sorts first. It failed without the fix.

**Cost.** None.
