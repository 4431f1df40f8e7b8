/** The game page keeps its live rows when its gateway, or that gateway's follower, dies. */

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { pipeline } from "node:stream";

import { Client } from "@meterchain/client";
import { expect, onTestFinished, test } from "vitest";

import { Devnet } from "../../sdk/typescript/tests/devnet.js";
import { abi } from "../src/game/abi.js";
import { expectText, launchBrowser, openPage, signIn } from "./browser.js";

/** Returns the URL of a proxy that passes each connection to the first of `urls` that accepts it. */
async function startBalancer(urls: string[]): Promise<string> {
  function forwardConnection(socket: Socket, [url, ...others]: string[]) {
    if (url === undefined) return void socket.destroy();
    const { port, hostname } = new URL(url);
    const tryNext = () => forwardConnection(socket, others);
    const upstream = connect(Number(port), hostname, () => {
      pipeline(socket, upstream.off("error", tryNext), socket, () => undefined);
    }).once("error", tryNext);
  }
  const server = createServer((socket) =>
    forwardConnection(
      socket.on("error", () => undefined),
      urls,
    ),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("a page follows the boss and the leaderboard through the loss of a gateway and of a follower", async () => {
  const devnet = await Devnet.start("--producers 1 --followers 2 --gateways 2 --accounts 6");
  onTestFinished(() => devnet.stop());
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const page = await openPage(browser, `${await startBalancer(devnet.urls.slice(-2))}/game`);
  let latestRowsText = "";
  page.on("websocket", (socket) =>
    socket.on("framereceived", ({ payload }) => {
      if (String(payload).startsWith('{"type":"rows"')) latestRowsText = String(payload);
    }),
  );
  await signIn(page, "player0");
  const client = new Client(devnet.getUrl(0), { retryTimeoutMs: 60_000 });
  const arcade = await client.loadContract("arcade", abi);
  const attacks: [number, string][] = [];

  async function attackBoss() {
    const player = `player${attacks.length + 1}`;
    const signer = await client.getDevnetSigner(player);
    const { value, receipt } = await arcade.callAction(signer, "ranked_raid", { boss: 0 });
    attacks.push([value, player]);
    attacks.sort(([left, leftName], [right, rightName]) => right - left || rightName.localeCompare(leftName));
    const health = attacks.reduce((remaining, [damage]) => remaining - damage, 100_000);
    await expectText(page.getByRole("region", { name: "Boss" })).toContain(
      `${health.toLocaleString("en-US")} of`,
    );
    await expectText(page.getByRole("list", { name: "Leaderboard" })).toBe(
      attacks.map(([damage, name]) => `${name} ${damage.toLocaleString("en-US")}`).join(" "),
    );
    return receipt.height;
  }

  await attackBoss();
  await devnet.controlNodes("kill g0");
  await attackBoss();
  const { followers } = await new Client(devnet.getUrl()).getStatus();
  await devnet.controlNodes(`kill ${followers?.find(({ is_active }) => is_active)?.name}`);
  await attackBoss();
  // The page must be back on a subscription, and not reading its rows again and again.
  const height = await attackBoss();
  await expect
    .poll(() => (JSON.parse(latestRowsText) as { height: number }).height)
    .toBeGreaterThanOrEqual(height);
});
