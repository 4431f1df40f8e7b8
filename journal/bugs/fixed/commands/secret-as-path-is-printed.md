# A secret key in place of its file's path was printed

**Found by** a tester of draws and rights, in the error for `--key-file` and in `--help`, which showed `METERCHAIN_KEY_FILE`.

**Cause.** Both repeated the value as a path.

**Fix.** The error omits a path of 64 hex digits, and the help omits the variable's value.

**Cost.** `--help` does not show the variable's value, and the error does not name a real path of 64 hex digits.

**Test.** `command_answers::secret_key_in_place_of_its_file_is_not_printed`.
