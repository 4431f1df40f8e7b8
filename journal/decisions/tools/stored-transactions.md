# Never paying twice: outcomes, reloads and tabs in the TypeScript client

## The problem

A review of b1a3053 found players paying twice (faults C2, E2). Reading `submission.ts` for the whole kind gave five ways in which
the client called an outcome safe to repeat when it was not, or lost it:

1. A request-level `not_ready` or `overloaded` came after admission.
2. Bytes that were read back from a file counted as never sent, so one node's refusal became "refused". The docs recommended exactly
   that recipe for crashes. The same held for an object that an earlier call had already seen final.
3. A node of another chain could answer `expired`.
4. A refusal from a node that lagged behind the client's own reads (a new session key) counted as final.
5. Nothing was stored, so a reload forgot a pending purchase.

The existing batch test asserted case 2 as correct: it resent 1,020 executed transactions and expected an `ApiError`.

## Outcomes

The old code listed the errors that leave an outcome unknown, and remembered the transactions that were undecided. Both lists are now
inverted: a refusal counts only for an object that this process signed with a random salt and never sent, and only if every attempt
was provably refused. The price is that a bad stored transaction reports `expired`, with the refusal as its cause, after its lifetime
instead of at once. I found no faster sound answer, because a copy may sit in another node's mempool.

## Storing: options

These were compared by reasoning through the failure cases; only the last was built.

| Option | Why not |
|---|---|
| A separate outbox class that a game opts into | A game that follows the old docs still charges twice |
| A repeated call silently adopts the stored transaction and returns its receipt | Tomorrow's `transfer` of the same amount would report yesterday's success and move nothing |
| Block every call of the sender while one is undecided | One unknown outcome stops a server that pays many players |
| **Store by default, refuse only an identical call, and offer a watcher** | Chosen. An unaware game gets one error instead of a second charge; an aware one shows and settles the purchase |

## Tabs without a lock

[One store](one-browser-store.md) has since replaced this.

Web Locks need a secure context, and the arcade serves plain HTTP (`"locks" in navigator` was false in Firefox there). My first
sketch let every tab resend whatever it saw in storage. That is wrong: tab A gets a refusal and says "nothing was charged", while tab B's
copy is admitted a moment later. A claim record written by B has the same race, since `localStorage` propagates asynchronously, and can
resurrect a removed entry. The client uses time instead, with no shared write: A trusts a refusal for 3 s, and B only polls the status
for 6 s before it resends. A refusal that takes longer than 3 s costs a wait until the expiry, never a wrong answer.

Left open: two tabs that store an identical call within storage's propagation delay both send it. A person cannot click that fast.

## Double clicks

Disabling the button while its call runs was not enough, because a transaction can be final before the second click of a double click,
and the button has then become "Buy a chest". `event.detail` misses two separate taps. The game ignores any click on an offer whose
`timeStamp` is within 500 ms of the last one, and keeps the buttons disabled until the displayed state includes the receipt. The test builds
both events at once and delivers the second after the result, so it needs no timing.

## Upgrades (C4)

Comparing declarations would refuse a harmless appended variant. The client instead encodes the same named arguments with the deployed
ABI and compares the bytes. It costs one `GET /v1/contracts/{name}` per call, in parallel with the simulation; the ABI is fetched once per
version. The expiry is cut to before a scheduled activation. A deployment that becomes final after the signing still reaches a transaction
that stays pending for over 5 s; only protocol 2's fingerprint closes that (`pages-on-protocol-2.md`).
