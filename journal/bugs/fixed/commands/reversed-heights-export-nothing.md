# An export from height N to N − 1 succeeded with no rows

**Found by** a review of the exports. Every other range that starts after its end is refused.

**Cause.** The check ran after the last height had become an exclusive end, so that range counted as empty.

**Fix.** `--from-height` is compared with `--to-height` itself. Without `--to-height`, the height after the final one
still gives an empty file.

**Cost.** A script that passes such a range when there is no new block now fails instead of getting an empty file.

**Test.** `export_consistency::first_height_after_the_last_is_refused`.
