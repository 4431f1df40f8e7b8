/** Drives the browsers that the variables CHROMIUM and FIREFOX name, or else those on PATH. */

import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

import {
  type Browser,
  type BrowserContext,
  chromium,
  firefox,
  type Locator,
  type Page,
} from "playwright-core";
import { expect, onTestFinished } from "vitest";

import { REPOSITORY } from "../../sdk/typescript/tests/devnet.js";

/** Resolves to loopback, but unlike `localhost` is not a secure context. */
const INSECURE_HOST = "arcade.test";
/** A secure context with a domain name, as passkeys need. */
const SECURE_HOST = "arcade.localhost";

/** Firefox reports these as page errors: the inline style that Playwright adds for a screenshot, and a failed WebSocket. */
const FIREFOX_NOTICES =
  /\(style-src-elem\)|(connection to the server at|The connection to) ws:\/\/arcade\.test:/;

export const TIME_ZONE = "Pacific/Auckland";
export const BROWSER_NAMES = ["chromium", "firefox"] as const;
export const PHONE_VIEWPORT = { width: 390, height: 700 };

function findExecutable(program: string, variable: string): string {
  const candidates = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, program));
  const path = process.env[variable] ?? candidates.find(existsSync);
  if (!path) throw new Error(`${program} is not on PATH; install it or set ${variable}`);
  return path;
}

export function launchBrowser(name: (typeof BROWSER_NAMES)[number] = "chromium"): Promise<Browser> {
  if (name === "firefox") {
    // This channel drives an unpatched Firefox through WebDriver BiDi. Playwright 1.65 needs a newer one than ESR 153.
    return firefox.launch({
      channel: "moz-firefox",
      executablePath: findExecutable("firefox-esr", "FIREFOX"),
      firefoxUserPrefs: {
        "network.dns.localDomains": INSECURE_HOST,
        "network.dns.disabled": true,
        "network.proxy.type": 0,
      },
    });
  }
  const resolverRules = `MAP ${INSECURE_HOST} 127.0.0.1, MAP ${SECURE_HOST} 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1`;
  return chromium.launch({
    executablePath: findExecutable("chromium", "CHROMIUM"),
    args: ["--disable-gpu", "--no-proxy-server", `--host-resolver-rules=${resolverRules}`],
  });
}

/** Opens `url` in a new profile, whose time zone is far from UTC. */
export async function openPage(
  browser: Browser,
  url: string,
  viewport = { width: 1280, height: 800 },
): Promise<Page> {
  const context = await browser.newContext({ viewport, timezoneId: TIME_ZONE });
  onTestFinished(() => context.close());
  return openTab(context, url);
}

/** Like {@link openPage} on a phone, in a secure context. */
export async function openSecurePage(browser: Browser, url: string): Promise<Page> {
  const context = await browser.newContext({ viewport: PHONE_VIEWPORT, timezoneId: TIME_ZONE });
  onTestFinished(() => context.close());
  return openTab(context, url, SECURE_HOST);
}

/** Opens `url` on a plain-HTTP origin. An uncaught error or a request to another origin fails the test. */
export async function openTab(context: BrowserContext, url: string, host = INSECURE_HOST): Promise<Page> {
  const pageUrl = new URL(url);
  pageUrl.hostname = host;
  const page = await context.newPage();
  page.setDefaultTimeout(60_000);
  const problems: string[] = [];
  page.on("pageerror", (error) => FIREFOX_NOTICES.test(String(error)) || problems.push(String(error)));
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
  await getButton(page, name).click();
}

export function getButton(page: Page, name: string): Locator {
  return page.getByRole("button", { name, exact: true });
}

export async function submitSearch(page: Page, text: string): Promise<void> {
  await page.getByRole("searchbox").fill(text);
  await page.keyboard.press("Enter");
}

export async function signIn(page: Page, account: string): Promise<void> {
  await page.getByLabel("Account", { exact: true }).fill(account);
  await clickButton(page, "Start session");
}

export function expectText(locator: Locator) {
  return expect.poll(async () => (await locator.innerText()).replace(/\s+/g, " ").trim());
}
