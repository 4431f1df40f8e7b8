# `?keepalives=1` turns the mirror's keepalive defaults off

**Found by** a model that read the socket's timer: it rose from 14 s to 119 min.

**Cause.** Any option whose name started with `keepalives` skipped all three defaults.

**Fix.** Each option replaces only its own default.

**Test.** `keepalive_option_replaces_only_its_own_default` failed without the fix.

**Cost.** None.
