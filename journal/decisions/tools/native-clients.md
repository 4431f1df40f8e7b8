# Clients for Python and C#, and one set of conformance cases

**Problem.** A studio could not call a chain from Unity, Godot or Python. A client that only signs takes 44 lines of Python. But most of
the [clients' fixed bugs](../../bugs/fixed/clients) that paid twice were in resending and storage, and the TypeScript client has about 7,000 lines. Each further
client could repeat those bugs.

## One WebSocket for everything

| Option | Consequence |
|---|---|
| HTTP, with streams for feeds | Rows have no stream. Each waiting call holds a connection. A proxy can [repeat a POST](../../bugs/fixed/clients/repeated-post-pays-twice.md), so a refusal needs a stored idempotency key or the expiry |
| Both, as in TypeScript | Two paths for every operation |
| Only the socket, with `request` for reads | Chosen. A message is exactly one copy, so the client can count the copies that no node has refused |

That count is the whole rule: a refusal is the outcome if it is 0, and otherwise only a block or the expiry is. Bytes from elsewhere start at 1.
A gateway must therefore hide a refusal that follows a change of follower. The cost is that a network which blocks WebSockets blocks these clients.

The clients keep one socket for each node that they have used. With a single socket, one `mempool_full` would have ended every other
call's wait, and made each of those copies undecided.

They always simulate, or with `max_cpu_us` read the slot, which costs a round trip for each call. That replaces the TypeScript client's estimates of
the slot and of the limit, and its replacements, which caused several of its bugs. They need protocol version 5, so there is one format.

## The outbox

It belongs to one client, which a lock enforces, so the protocols between browser tabs have no counterpart. Its writes are synchronous. An awaited
removal would let a cancellation drop an outcome, as an [aborted watcher](../../bugs/fixed/clients/aborted-watcher-drops-outcome.md) once did.
That limits a durable outbox to the disk's rate of syncs. A game does not notice, and a back end can commit signed bytes in batches in its own database.

## C# without packages

NuGet was not reachable, and Unity has no NuGet client either. The SDK from conda-forge has no targeting pack for .NET Standard 2.1, but MSBuild ships the reference
assembly of 2.0. Targeting `net10.0` would have excluded Unity, and Godot projects on .NET 8. Version 2.0 lacks these:

| Missing | Replacement | Check |
|---|---|---|
| Ed25519 | Signing only, written from RFC 8032, with masked table lookups and a masked long division. `BigInteger` would have been shorter, but its time depends on the key | The RFC's first three vectors, 152 keys against libsodium, and 128 signatures against `tx sign`. Constant time follows from the source; it was not measured |
| JSON | A parser and a writer. The framework's own maps JSON to XML | Every case, and each ABI type at its limits |
| `IAsyncEnumerable` | `await foreach` needs only a pattern | The driver uses it |

All state lives on an exclusive task scheduler, so the code has no locks and mirrors the Python client.

**Found on Mono.** The same package and driver ran once on Mono 6.8. One of 42 cases failed: `FileShare.None` there excludes only the same process, so two
games shared an outbox. The client now also locks a byte of the file. Nothing ran in Unity or Godot.

## Conformance cases

Each client has a driver of about 250 lines that reads requests as JSON lines. A proxy applies a fault to a chosen message, so no case races with a timer.
I planted 19 faults in each new client, in two groups, such as a refusal that always decides, or a cursor that does not advance.

**Wrong guesses.**

- The case for rows passed although the client ignored `removed`, because each removal happened to arrive in a snapshot. It now also runs without lost messages.
- I first waited at a working node until the expiry. But a gateway whose follower does not answer sends no result, so a copy now goes to the next node after 5 s.
- I expected one answer from all clients to the refusal of bytes from elsewhere. The TypeScript client reports it and reuses the key, and the new ones
  stay undecided. The case now checks what both promise: a program that follows the manual pays once.

The Rust client has no driver. It has no outbox, sessions or generated types, which most cases use.

## Measurements

Three runs each, on two cores that also ran the one-producer devnet, while other work kept the machine's load above 90. The times are CPU times. The calls are transfers
with their simulation, 2,000 at a time, so the wait for a block bounds their rate too.

| | Python 3.11 | C# on .NET 10 |
|---|---|---|
| Encode and sign a transfer | 101 to 105 µs | 346 to 377 µs, and 49 ms for the first key |
| Decode 100 structs from JSON text | 0.40 to 0.43 ms | 0.09 to 0.10 ms |
| 1,000 structs | 3.7 to 4.3 ms | 0.8 to 1.1 ms |
| 10,000 structs | 37 to 42 ms | 23 to 26 ms |
| Calls a second | 1,611 to 1,766 | 1,404 to 1,893 |
| CPU time of a call | 415 to 449 µs | 435 to 788 µs |
| Calls a second with a durable outbox | 232 to 407 | 150 to 184, with 200 at a time |
