# `api.cors_origins` let pages read metrics and snapshots on the admin address

**Found by** a tester of access rules.

**Cause.** Both listeners had the CORS layer.

**Fix.** The admin address sends no CORS header.

**Cost.** A page on another origin must use `api_address`.

**Test.** `metrics_and_snapshots_are_served_only_on_the_admin_address`.
