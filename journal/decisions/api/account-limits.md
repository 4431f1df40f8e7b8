# Limits follow accounts within an address

## Problem

Every limit counted by address. Two open bugs followed, and both records concluded that no rule could fix them:

- At a limit of 100 requests a second, 60 connections with 10 a second each got 8 of a neighbour's 40 requests refused.
- With 400 sockets for 320 connections, 100 of them were closed 1,817 times in 22 s.

The first needs an identity that a flood cannot copy. The second only needed a third rule beside "refuse every newcomer"
and "serve every newcomer".

## Decision

A socket answers a random challenge with any valid key of an account. The signed hash has its own domain, the chain and the account.

**Accounts divide an address's share, and never add to it.** Accounts can be free, so a rate for each account would multiply a
flood by the number of its accounts. An address has its common rate, and the accounts that find it exhausted divide one more
equally. In the unit test, 199 flooding accounts get 995 of 1,000 requests a second, and the 200th its 5.

**A socket replaces another only if the shares become more equal,** between addresses and then between the accounts of one.
Each replacement lowers the sum of squares, so they end. In the unit test, 400 players for 320 sockets return whenever they are closed, and
no socket is replaced after the fifth round. A newcomer that could win only as an account gets 2 s to authenticate. Any other gets 503, so
that a proxy tries the next node.

## Options that were rejected, by reasoning and without a measurement

| Option | Why not |
|---|---|
| A reserve for accounts that send at most 16 a second, like that for light connections | 781 free accounts exhaust the default reserve |
| Shares weighted by allowance | A sponsored player has none |
| A bearer token for HTTP | One node's token is unknown to the next behind a proxy. A self-signed one can be replayed by every node that sees it. A header also costs a CORS preflight |
| Authenticating only the socket's own messages | The client reads and simulates over HTTP before a first call, so the flood would still stop it. Hence the `request` message, which the client uses after a 429 |
| The client waits for `authenticated` | After a failover, each player's resend would wait for thousands of checks. The node instead holds a socket's input only if its address is over its rate, and paces the other checks |
| Naming the account in the handshake's URL | Nodes of 0.4.0 refuse unknown parameters |
| Signing the `Host` header | A relaying node chooses that header. A relayed challenge wins only a share at the relay's own address |
| Checking every key at every block | 18,000 reads a block. A key matters only under contention, so it is checked every 10 blocks then, and otherwise every 600 |

## Costs

- The handshake of a socket is no longer refused for its address's rate, since a player needs it to authenticate.
- Sockets get 15 in 16 connections instead of all, and an HTTP connection no longer evicts one.
- A flood with as many accounts as the address's rate leaves each neighbour one request a second.
- A full node whose address has one socket for each of many free accounts refuses a new player there. Other addresses still get in.
