/** Chromium's virtual authenticators, as a player's devices. */

import type { Browser, CDPSession, Page } from "playwright-core";

import { clickButton, openSecurePage } from "./browser.js";

export interface Device {
  page: Page;
  session: CDPSession;
  authenticatorId: string;
}

async function addAuthenticator(session: CDPSession, transport: "internal" | "usb"): Promise<string> {
  const { authenticatorId } = await session.send("WebAuthn.addVirtualAuthenticator", {
    options: {
      protocol: "ctap2",
      transport,
      hasResidentKey: true,
      hasUserVerification: true,
      isUserVerified: true,
    },
  });
  return authenticatorId;
}

/** Opens `url` in a new profile on a device with its own authenticator. */
export async function openDevice(
  browser: Browser,
  url: string,
  transport: "internal" | "usb" = "internal",
): Promise<Device> {
  const page = await openSecurePage(browser, url);
  const session = await page.context().newCDPSession(page);
  await session.send("WebAuthn.enable");
  return { page, session, authenticatorId: await addAuthenticator(session, transport) };
}

/**
 * Clicks "Add a device". The player touches a second authenticator to create its passkey, and then the first to
 * approve it. Returns a function that moves the new passkey to another device.
 */
export async function addSecondDevice({ page, session, authenticatorId }: Device) {
  const secondId = await addAuthenticator(session, "usb");
  async function selectAuthenticator(selectedId: string) {
    for (const id of [authenticatorId, secondId]) {
      const options = { authenticatorId: id, enabled: id === selectedId };
      await session.send("WebAuthn.setAutomaticPresenceSimulation", options);
    }
  }
  await selectAuthenticator(secondId);
  await page.route(
    /v1\/simulate/,
    (route) => selectAuthenticator(authenticatorId).then(() => route.continue()),
    { times: 1 },
  );
  await clickButton(page, "Add a device");
  return async (target: Device) => {
    const { credentials } = await session.send("WebAuthn.getCredentials", { authenticatorId: secondId });
    for (const credential of credentials)
      await target.session.send("WebAuthn.addCredential", {
        authenticatorId: target.authenticatorId,
        credential,
      });
    await session.send("WebAuthn.removeVirtualAuthenticator", { authenticatorId: secondId });
  };
}
