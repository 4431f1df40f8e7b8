# Two long texts under a unique index end the mirror

**Found by** a model that tested the mirror's fixes, with two values that shared 3,000 characters.

**Cause.** Both were [cut to the same text](mirror-stops-on-values.md). A text with U+0000 and one with U+FFFD in its place collided likewise.

**Fix.** A cut text ends with U+FFFD and the digest of the original. A player could choose exactly that text, so under a unique index every text with U+FFFD gets this
ending. Changed and unchanged texts then never coincide. After a duplicate key the mirror reads the indexes again, in case one is new.

**Test.** `different_texts_stay_different_under_a_unique_index` failed without the fix.

**Cost.** A cut text has 67 bytes less of the original. Values that really are equal under the user's index still end the mirror.
