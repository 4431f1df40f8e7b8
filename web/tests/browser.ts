/** Drives the Chromium that the variable CHROMIUM names, or else the one on PATH. */

import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

import { type Browser, chromium, type Locator, type Page } from "playwright-core";
import { expect, onTestFinished } from "vitest";

import { REPOSITORY } from "../../sdk/typescript/tests/devnet.js";

/** Resolves to loopback, but unlike `localhost` is not a secure context. */
const INSECURE_HOST = "arcade.test";

export function launchBrowser(): Promise<Browser> {
  const candidates = (process.env.PATH ?? "")
    .split(delimiter)
    .map((directory) => join(directory, "chromium"));
  const executablePath = process.env.CHROMIUM ?? candidates.find(existsSync);
  if (!executablePath) throw new Error("chromium is not on PATH; install it or set CHROMIUM");
  const resolverRules = `MAP ${INSECURE_HOST} 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1`;
  return chromium.launch({
    executablePath,
    args: ["--disable-gpu", "--no-proxy-server", `--host-resolver-rules=${resolverRules}`],
  });
}

/** Opens `url` on a plain-HTTP origin. An uncaught error or a request to another origin fails the test. */
export async function openPage(browser: Browser, url: string): Promise<Page> {
  const pageUrl = new URL(url);
  pageUrl.hostname = INSECURE_HOST;
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  page.setDefaultTimeout(60_000);
  const problems: string[] = [];
  page.on("pageerror", (error) => problems.push(String(error)));
  page.on(
    "console",
    (message) => message.text().includes("Content Security Policy") && problems.push(message.text()),
  );
  page.on(
    "request",
    (request) => new URL(request.url()).origin !== pageUrl.origin && problems.push(request.url()),
  );
  onTestFinished(async ({ task }) => {
    if (task.result?.state === "fail") await saveScreenshot(page, `failure-${task.id}`);
    await page.close();
    expect(problems).toEqual([]);
  });
  await page.goto(pageUrl.href);
  return page;
}

export async function saveScreenshot(page: Page, name: string): Promise<void> {
  await page.screenshot({
    path: join(REPOSITORY, `target/screenshots/${name}.png`),
    fullPage: true,
    animations: "disabled",
  });
}

/** Locates the value that follows `label` in a description list. */
export function getField(page: Page, label: string): Locator {
  return page.locator(`dt:text-is("${label}") + dd`);
}

export function getRows(page: Page, panelTitle: string): Locator {
  return page.getByRole("region", { name: panelTitle, exact: true }).locator("tbody tr");
}

export async function clickButton(page: Page, name: string): Promise<void> {
  await page.getByRole("button", { name, exact: true }).click();
}

export function expectText(locator: Locator) {
  return expect.poll(async () => (await locator.innerText()).replace(/\s+/g, " ").trim());
}
