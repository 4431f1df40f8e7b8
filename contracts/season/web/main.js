// `meterchain contract serve` forwards client.js, style.css, the sign-up and the API. Each change of the player
// reloads the page.

import { parseRecoveryLink, Passkey, redeemRecoveryLink } from "./client.js";
import { bindTask, getElement, runTask } from "./view.js";

const REMOVAL_QUESTION = "Every other passkey and session of this account stops working. Continue?";

addEventListener("hashchange", () => location.reload());

await runTask(async () => {
  // These modules read the chain as they load, so importing them here shows their errors.
  const [account, { startGame }] = await Promise.all([import("./account.js"), import("./game.js")]);
  const reloadPage = () => location.replace(location.pathname);

  const link = parseRecoveryLink(location.hash);
  if (link) {
    getElement("#recovery-title").textContent = `Recover ${link.account}`;
    bindTask(getElement("#recover"), () =>
      redeemRecoveryLink(account.client, link).then(account.startSession).then(reloadPage),
    );
    getElement("#recovery").hidden = false;
    return;
  }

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
  bindTask(getElement("#sign-out"), () => {
    account.signOut();
    reloadPage();
  });
  await Promise.all([showDevices(), startGame({ account: player.account, keys: [player.sessionKey] })]);
  getElement("#game").hidden = false;
});
