import { readFile, rm } from "node:fs/promises";
import { delimiter, dirname, join } from "node:path";

import { Client } from "@meterchain/client";
import { expect, onTestFinished, test } from "vitest";

import { BINARY, createTemporaryDirectory, REPOSITORY } from "../../sdk/typescript/tests/devnet.js";
import {
  clickButton,
  expectText,
  getButton,
  getField,
  getRows,
  launchBrowser,
  openPage,
  saveScreenshot,
} from "./browser.js";
import { startProgram } from "./process.js";
import { readStorage } from "./storage.js";

test("docs/guide/tutorial.md works command for command, outside the repository", async () => {
  const directory = await createTemporaryDirectory();
  // If a command fails, removing the directory also ends the devnet.
  onTestFinished(() => rm(directory, { recursive: true }));
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());

  const tutorial = await readFile(join(REPOSITORY, "docs/guide/tutorial.md"), "utf8");
  const script = [...tutorial.matchAll(/^```sh\n(.*?)^```/gms)].map(([, commands]) => commands).join("");
  const shell = startProgram(directory, "bash", ["-euo", "pipefail", "-c", script], {
    ...process.env,
    PATH: [dirname(BINARY), process.env.PATH].join(delimiter),
  });
  const url = await shell.waitForOutput(/(?<=serving web at )http\S+/);

  const dicePage = await openPage(browser, url);
  await clickButton(dicePage, "4");
  await expectText(dicePage.getByRole("status")).toMatch(/^Rolled [1-6]\..* Final at height \d+$/);
  await saveScreenshot(dicePage, "tutorial-dice");

  // A guess that has not reached the node is settled after a reload.
  let isCutOff = true;
  await dicePage.route(/v1\/transactions\?/, (route) => route.abort());
  await dicePage.routeWebSocket(/v1\/socket/, (route) =>
    isCutOff ? route.close() : route.connectToServer(),
  );
  await dicePage.reload();
  await expectText(dicePage.getByRole("status")).toBe("Pick a number.");
  await expect
    .poll(async () => {
      // The contract accepts one guess a second.
      if (await getButton(dicePage, "2").isEnabled()) await clickButton(dicePage, "2");
      return readStorage(dicePage, "meterchain-calls");
    })
    .toContain("transaction");
  await dicePage.reload();
  await expectText(dicePage.getByRole("status")).toBe("Rolling…");
  expect(await getButton(dicePage, "2").isEnabled()).toBe(false);
  isCutOff = false;
  await dicePage.unrouteAll();
  await expectText(dicePage.getByRole("status")).toMatch(/^Rolled [1-6]\..* Final at height \d+$/);

  const coinPage = await openPage(browser, `${url}coin.html`);
  await clickButton(coinPage, "Flip");
  const link = coinPage.getByRole("link", { name: /^Streak [01], final at height \d+$/ });
  const [streak, height] = ((await link.innerText()).match(/\d+/g) ?? []).map(Number);
  const { transactions } = await new Client(url).getAccountHistory("player2");
  expect(transactions).toMatchObject([
    { contract: "dice", action: "flip", outcome: "executed", height, return_value: streak },
    { action: "add_key" },
  ]);

  // A flip whose result is lost in a reload is shown, and does not block the next one.
  const tab = await openPage(browser, `${url}coin.html`);
  await tab.route(/v1\/transactions/, (route) => route.abort());
  let dropsResults = false;
  await tab.routeWebSocket(/v1\/socket/, (route) => {
    route.connectToServer().onMessage((message) => {
      if (!(dropsResults && String(message).includes('"action":"flip"'))) route.send(message);
    });
  });
  await tab.reload();
  const listFlips = async () =>
    (await new Client(url).getAccountHistory("player2", { contract: "dice" })).transactions;
  dropsResults = true;
  await clickButton(tab, "Flip");
  await expect.poll(listFlips).toHaveLength(2);
  await tab.reload();
  dropsResults = false;
  await tab.unrouteAll();
  await expectText(tab.locator("a")).toContain(`final at height ${String((await listFlips())[0]?.height)}`);
  await clickButton(tab, "Flip");
  await expect.poll(listFlips).toHaveLength(3);
  const [lastFlip] = await listFlips();
  const lastStreak = Number(lastFlip?.return_value);
  await expectText(tab.locator("a")).toBe(
    `Streak ${lastStreak}, final at height ${String(lastFlip?.height)}`,
  );

  await link.click();
  await expectText(getField(coinPage, "Final in block")).toBe(String(height));
  await expectText(getRows(coinPage, "Recorded inputs")).toContain("random");
  await coinPage.getByRole("link", { name: "Explorer" }).click();
  await expect
    .poll(async () => Number(await getField(coinPage, "Final height").innerText()))
    .toBeGreaterThan(height ?? NaN);

  const { exitCode, output } = await shell.interruptProgram();
  expect(exitCode, output).toBe(0);
  expect(output).toContain("tails_resets_the_streak ... ok");
  expect(output).toMatch(new RegExp(`"player2" +${lastStreak}\n`));
});
