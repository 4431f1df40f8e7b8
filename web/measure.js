// Times the client and the pages against a running devnet: npm run measure -- URL
// For large inputs, run it while `meterchain bench` loads the devnet.

import { Client, decodeValue, encodeValue, signTransaction } from "@meterchain/client";
import { chromium } from "playwright-core";

const url = process.argv[2] ?? "";
const client = new Client(url);
const player = await client.getDevnetSigner("player0");
const arcade = await client.loadContract("arcade");
const { chain_id } = await client.getChain();

/**
 * Prints the median and the maximum elapsed time, and this process's mean CPU time.
 * @param {string} name
 * @param {number} runCount
 * @param {() => unknown} operation
 */
async function measureOperation(name, runCount, operation) {
  const timesMs = [];
  const startUsage = process.cpuUsage();
  for (let index = 0; index < runCount; index++) {
    const startTime = performance.now();
    await operation();
    timesMs.push(performance.now() - startTime);
  }
  const { user, system } = process.cpuUsage(startUsage);
  timesMs.sort((left, right) => left - right);
  const columns = [timesMs[runCount >> 1], timesMs.at(-1), (user + system) / runCount / 1_000];
  console.log(name.padEnd(44), ...columns.map((timeMs) => timeMs?.toFixed(2).padStart(10)));
}

console.log("".padEnd(44), ...["median ms", "max ms", "CPU ms"].map((title) => title.padStart(10)));
for (const byteCount of [4, 500_000]) {
  const body = {
    sender: "player0",
    contract: "arcade",
    action: "raid",
    args: new Uint8Array(byteCount),
    max_cpu_us: 1,
    expiry_slot: 1,
  };
  await measureOperation(`sign, ${byteCount} argument bytes`, byteCount < 100 ? 2_000 : 20, () =>
    signTransaction(chain_id, body, player.keys),
  );
}
for (const length of [10, 5_000, 50_000]) {
  const values = Array.from({ length }, (_, index) => 2n ** 60n + BigInt(index));
  const bytes = encodeValue({ list: "u64" }, values);
  await measureOperation(`encode ${length} u64`, 20, () => encodeValue({ list: "u64" }, values));
  await measureOperation(`decode ${length} u64`, 20, () => decodeValue({ list: "u64" }, bytes));
}
await measureOperation("simulate and sign", 200, () =>
  client.signAction(player, arcade.createAction("roll", {})),
);
await measureOperation("read a row", 200, () => arcade.getRow("balances", ["player0"]));
await measureOperation("read a proven row and its root", 200, () =>
  arcade.getProvenRow(
    "balances",
    ["player0"],
    async (height) => (await client.getBlockSummary(height)).state_root,
  ),
);
await measureOperation("scan all balances", 3, async () => {
  const rows = arcade.scanRows("balances");
  while (!(await rows.next()).done);
});
const { height, transaction_count } = await client.getBlockSummary((await client.getStatus()).final_height);
await measureOperation(`stream 20 blocks of about ${transaction_count} receipts`, 3, async () => {
  const blocks = client.subscribeBlocks({ fromHeight: Math.max(0, height - 19), toHeight: height });
  while (!(await blocks.next()).done);
});

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
  args: ["--disable-gpu"],
});
const page = await browser.newPage();
await page.goto(`${url}/game`);
await page.getByText("Start session").click();
await page.locator(".statistics").waitFor();
const readySelectors = {
  explorer: "tbody",
  [`explorer#/blocks/${height}`]: "h1",
  "explorer#/accounts/player0": "[aria-label=History] tbody",
  game: ".statistics",
};
for (const [path, selector] of Object.entries(readySelectors)) {
  await page.goto(`${url}/${path}`);
  await measureOperation(`reload /${path}`, 7, async () => {
    await page.reload();
    await page.waitForFunction((query) => document.querySelector(query), selector);
  });
}
await browser.close();
