# A busy socket to another region lags for seconds

Status: open. The cause is not established, and there is no test: the simulation has no WebSockets or congestion control, so it takes separate machines or a kernel that can delay packets.

**Found by** a model that cut off one of four regions at 40,000 calls a second, so that its players moved to distant followers. On quiet hosts, two sockets with 200 to 500 calls a second
had 2.6 to 3.8 s twice. Beside a follower with half of its time stolen, one had several seconds for 12 s, and 8 s and more at worst.

**Suspected cause.** TCP on a long link with losses, for bursts of 60 KB and more with each block. In another run BBR's estimate on a busy socket fell to 2.5 Mbit/s.
The node [now reads such a socket](../fixed/api/busy-socket-is-not-read-behind-its-receipts.md) while its writes wait, and the quiet run had that fix.
A client does not leave, because receipts keep arriving. The TypeScript client sends copies over HTTP after 4 s, which `bench` does not.

**To reproduce,** on separate machines: `meterchain bench --devnet net --rate 40000 --duration 150 --connections 4000 --share 2/4 --targets f2 f3 --fallback-targets f0 f1 f4 f5 f6 f7`,
with the region of `f2` and `f3` cut off, and `ss -ti` on the followers.
