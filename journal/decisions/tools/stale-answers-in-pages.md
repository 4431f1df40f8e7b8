# Stale answers in the TypeScript client and the pages

## The problem

A client read height 76 and then 7, and the explorer showed "100 transactions per second" on a halted chain (faults C1, C6, C10, E6, E7).
The client remembered the heights of receipts and streamed blocks but not of reads, and nothing tied it to a chain.

## Choices

- **Response headers only.** Nodes also accept `Meterchain-Min-Height` and `Meterchain-Chain-Id` on requests, but a custom request header
  costs a CORS preflight on each cross-origin URL. The client checks each response instead and moves on.
- **The minimum height is taken when a request starts.** My first version compared at the response. With a stream that raises the minimum
  every 500 ms, a read that takes longer would never have succeeded. I saw this on rereading, before any test did.
- **All nodes stale: throw by default.** `getRow` returns a bare value with no room for a marker, so returning it would be the old fault.
  Pages must load during a halt to show a pending purchase, so they set `allowStaleReads` and show a banner. Signing never uses stale
  state: the expiry would be in the past, and an upgrade could be missed.
- **History.** Only a last page can be incomplete, so only then does the client ask the other nodes for a lower `first_height`.

## Blame for empty slots

The explorer divided a gap among the leaders of its views. Without a quorum no view ends, so a whole outage went to whichever healthy
producers led the one or two views around it. Naming the dead producers is impossible from blocks, and `/v1/producers` knows nothing
during a halt either. A gap of more than 3 slots per skipped view plus 2 cannot come from the default timeouts, so it counts against nobody.
Killing two of four producers for 65 s then gave 132 unattributed slots and zero misses for all four. An outage below about 3 s, or much
longer configured timeouts, can still be classified wrongly.

## Firefox

Playwright's own Firefox build cannot be downloaded at an offline site, but its `moz-firefox` channel drives Debian's ESR 153 through
WebDriver BiDi. Versions 1.65.2 and 1.66.1 fail in `newContext` on `emulation.setMediaFeaturesOverride`, also with every media option set to null; 1.63.0 and 1.64.1
work, so the project pins 1.64.1. Faults are injected by a small reverse proxy, which behaves the same in both browsers.

I guessed twice wrongly at a content security policy error in Firefox (the hidden caret, then the console listener). It is an inline
style that Playwright adds for every screenshot, and Firefox reports it as a page error.
