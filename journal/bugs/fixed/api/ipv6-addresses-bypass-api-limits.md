# Each IPv6 address of one host had its own share of the API's limits

**Found by** an earlier review of player connections.

**Cause.** A client was a whole address, and a host usually has a /64 network.

**Fix.** A client is its /64, except under the NAT64 prefix, where an address stands for one IPv4 client.

**Cost.** The hosts of one /64 share limits, as those behind one IPv4 router do.

**Test.** `limits_use_the_forwarded_address_only_from_a_trusted_proxy`.
