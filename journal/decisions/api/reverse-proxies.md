# Behind a reverse proxy

## Problem

A stale follower answered 200, so one of three took p50 to 1.25 s. A rolling restart stalled calls for 6.5 s. Every player had the
proxy's address, so sign-up admitted ten guests an hour for a whole site.

## Staleness

nginx without a licence has no active health checks, and learns only from a status code.

| Option | Why not |
|---|---|
| 503 for everyone | Programs written for the released manual read marked answers from stale nodes |
| 503 if the proxy asks for it | An operator's own configuration would not |
| 503 if the request has `X-Forwarded-For` | Chosen. The header needs no trust for this, since it only harms its sender |

When all followers are stale, the configurations ask again with `Meterchain-Allow-Stale`, so that pages show a halt instead of an error.

## Repeating a submission

Sending the same bytes twice is safe for the chain, so my first plan let proxies repeat anything. That is wrong for the client: if the first
follower admits the transaction and dies, and the second refuses it, the client sees only a refusal, signs a replacement and pays twice. A
submission is therefore repeated only if it was not sent or got 503. HAProxy says that in one line. nginx's `non_idempotent` covers both cases or
neither, hence its two named locations.

## Draining

Closing 7,500 sockets at once would cause the handshake burst of a crash. A draining node closes 2,500 a second, more if it has over 10,000.
It does not wait for a socket's pending transactions: the player resends them elsewhere and gets the receipt with the same block.

## Sign-up

No fixed quota suits both a kiosk and a site behind one router. An address now stops when it has created as many accounts in the hour as the
role has left, which gives it half, and never lets it empty the role.
