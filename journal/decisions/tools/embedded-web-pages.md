# Web pages inside the node

## A committed bundle

The node must build with Cargo alone and run without internet. Running npm from a build script breaks the first, and pages
without a build step could not use the TypeScript client. So `web/dist` (135 KB) is committed and CI compares it with a fresh
build. Both pages import `client.js`, the file that developers use, instead of bundling it again.

Preact renders every string as text, a lint forbids the HTML-parsing APIs, and a content security policy forbids inline
scripts and other origins.

## A developer's own page

| Option | Why not |
|---|---|
| `file://` or any static server, with CORS open on devnets | Every website could read the developer's devnet, and the page must be told a random port |
| The node serves a configured directory | It puts a file server into producers and needs a restart |
| **`contract serve`: static files and a proxy** | Chosen: one origin and no setting |

## Load times

The table has the median of seven reloads in Chromium, until the data is displayed (`npm run measure -- URL`). The machine was
shared, and busier during the small run. The large chain had 60,000 accounts and 4,000 transactions per second.

| Page | Idle chain | Large chain |
|---|---|---|
| Overview | 113 ms | 182 ms |
| Block (0 and 2,000 receipts) | 151 ms | 67 ms |
| The busiest account | 149 ms | 83 ms |
| Its game page | 146 ms | 84 ms |

Only the overview grows beyond the noise, because the node reads 120 whole blocks to sum their bills. It streams them with
`receipts=none`, so the browser's work does not depend on the load; the cost is a mean bill instead of a median by action. Rows
scan only upwards, so the game computes the key of its 30th newest item instead of reading the whole inventory.

## What the screenshots showed

The assertions passed while, at a width of 390 pixels, a balance wrapped inside a digit group and the refill chart's labels
had shrunk to an unreadable size. The cards now take the width of their content, and the chart is laid out for the window.
