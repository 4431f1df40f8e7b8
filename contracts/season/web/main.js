// `meterchain contract serve` forwards client.js, style.css, the sign-up and the API. Each change of the player
// reloads the page.

import { parseRecoveryLink, Passkey, redeemRecoveryLink } from "./client.js";
import { bindTask, getElement, isConnectionError, runTask, showError } from "./view.js";

const REMOVAL_QUESTION = "Every other passkey and session of this account stops working. Continue?";
const STATUS_INTERVAL_MS = 5_000;

const reloadPage = () => location.replace(location.pathname);

/** @param {import("./client.js").Client} client */
async function watchStatus(client) {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, STATUS_INTERVAL_MS));
    const status = await client.getStatus().catch(() => undefined);
    getElement("#outage").hidden = status?.ready === true;
  }
}

async function showPage() {
  // These modules read the chain as they load, so importing them here shows their errors.
  const [account, { startGame }] = await Promise.all([import("./account.js"), import("./game.js")]);
  void watchStatus(account.client);

  const link = parseRecoveryLink(location.hash);
  if (link) {
    /** @type {Awaited<ReturnType<typeof redeemRecoveryLink>> | undefined} */
    let owner;
    getElement("#recovery-title").textContent = `Recover ${link.account}`;
    bindTask(getElement("#recover"), async () => {
      // A link works once, so a second attempt, or a sign-in after a reload, uses the passkey of the first.
      owner ??= await redeemRecoveryLink(account.client, link);
      history.replaceState(null, "", location.pathname);
      getElement("#recover").textContent = "Sign in with the new passkey";
      await account.startSession(owner).then(reloadPage);
    });
    getElement("#recovery").hidden = false;
    return;
  }
  if (location.hash.startsWith("#recover"))
    throw new Error("This recovery link is incomplete. Open the whole link that the staff gave you.");

  const player = await account.loadPlayer();
  if (!player) {
    getElement("#sign-up").onsubmit = (event) => {
      event.preventDefault();
      const name = /** @type {HTMLInputElement} */ (getElement("#name")).value;
      void runTask(() => account.signUp(name).then(reloadPage));
    };
    bindTask(getElement("#sign-in"), () =>
      Passkey.discover(account.client).then(account.startSession).then(reloadPage),
    );
    getElement("#sign-up").hidden = false;
    return;
  }

  const showDevices = async () => {
    const count = await account.countPasskeys(player);
    getElement("#devices").textContent = `You have ${count} ${count === 1 ? "passkey" : "passkeys"}.`;
  };
  bindTask(getElement("#add-device"), () => account.addDevice(player).then(showDevices));
  bindTask(
    getElement("#remove-devices"),
    () => confirm(REMOVAL_QUESTION) && account.removeOtherDevices(player).then(showDevices),
  );
  bindTask(getElement("#sign-out"), () => account.signOut(player).finally(reloadPage));
  // It fails with a sentence if the passkey was removed together with the session.
  bindTask(getElement("#renew"), () =>
    Passkey.discover(account.client).then(account.startSession).then(reloadPage),
  );
  addEventListener("storage", () => account.isSignedIn(player) || reloadPage());
  await Promise.all([showDevices(), startGame(player)]);
  getElement("#game").hidden = false;
}

addEventListener("hashchange", () => location.reload());

await showPage().catch((/** @type {unknown} */ error) => {
  // start.js waits for a node, and then reloads the page. A module that cannot be fetched gives a TypeError.
  if (isConnectionError(error) || error instanceof TypeError) throw error;
  showError(error);
});
