# Network keys and clock correction

Supersedes the plaintext stages of `private-relay.md` and the median rule of `degraded-producers.md`.

## Rotating the key

A node had one key. Replacing it took three rolling restarts, and during two of them every node accepted plaintext, so a
machine without any key joined and synced. A node configured without a key was open for good.

| Option | Result |
|---|---|
| A second setting for the previous key | Not built. It still needs two restarts of every node |
| Reload on SIGHUP | Not built. An operator who forgets the signal believes that a key is gone while it still admits peers |
| Several keys in the file, read every second | Chosen |

The handshake of release 0.2.0 starts with the public half of the dialer's key, so the listener selects its key from the first
33 bytes and the wire format is unchanged. A dialer tries its keys from the newest. Each connection checks a flag of its key at every
transfer, and a relay connection transfers something at least ten times a second.

A file that is missing or invalid keeps the last keys. Dropping them would turn an editor's half-written file into an outage.

In simulated time, six nodes add and remove a key one after another while every block arrives within its slot.

What failed: a devnet of release 0.1.0 has no key and no longer started. `devnet up` now writes one.

## Correcting a clock

A producer took the median of the clocks that answered, if they were a quorum. With ten clocks of 21 an hour ahead and two
correct producers stopped, the median of 19 is a wrong clock. All followed it, block time jumped, and the chain halted for an hour
once the clocks were repaired.

| Rule | Clocks that can move block time | Cost |
|---|---|---|
| The median of those that answer | 8 of 21 | |
| The median of all, counting an absent producer as agreeing with this one | 11 | None |
| Forward only to a time that a quorum has reached, back only to one that it has not passed | 15 | 7 to 10 wrong clocks are no longer corrected, and can stall the chain until they are repaired. Scattered clocks converge on their middle third, not on one value |

The third was chosen. A stall ends when the clocks are repaired, and a jump of block time cannot be undone. On separate machines that rule alone left
leaders up to 46 ms apart, which added 30 ms to p99. A producer therefore takes the median whenever a quorum lies within 50 ms of it.

A second hole was in the samples. The shortest of a peer's last four round trips gave its offset, so a repaired clock stayed wrong for
2 s in its peers' eyes, and two minorities that were wrong in turn could add up to a quorum. A reading that contradicts the earlier ones
beyond their error now replaces them.
