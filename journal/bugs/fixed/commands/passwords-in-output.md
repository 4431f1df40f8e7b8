# `state diff`, usage errors and configuration errors printed passwords and a secret key

**Found by** a tester of access rules.

**Symptom.** `state diff` printed its URLs whole, a usage error quoted a URL, and `config check` on a key file
printed the key.

**Cause.** Each printed the user's own text: the arguments, clap's message, and the source line of a TOML error.

**Fix.** One function masks `USER:PASSWORD@` in every failure and usage error, and in the heading of `state diff`. A
TOML error names its line without quoting it.

**Cost.** A configuration error no longer shows the line.

**Test.** `command_answers::no_output_has_a_password_or_a_secret_key`.
