# The mirror writes to another server than `psql` reads

**Found by** a model that tested the mirror's fixes. With `postgresql://user@host:A/db?port=B`, the mirror used port A, and `psql` port B.

**Cause.** In libpq, the options `host`, `hostaddr` and `port` replace earlier values. The Rust library appends them, and the mirror took the first port.
So `?host=` also added a server where it should have replaced one.

**Fix.** The last of each option replaces the URL's list. `host` can list several, and lists of unequal length are refused.

**Test.** `options_replace_the_host_and_the_port_of_the_url` with two servers, and `last_host_and_port_options_replace_earlier_ones_as_in_libpq`. Both failed without the fix.

**Cost.** A URL that named its second server in `?host=` must list both, separated by a comma.
