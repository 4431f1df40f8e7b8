// `meterchain contract serve` forwards client.js, the explorer and the HTTP API to a node.
import { Client, UnknownOutcomeError } from "./client.js";

const controls = document.querySelector("fieldset");
const status = document.querySelector("#status");
addEventListener("error", (event) => (status.textContent = event.error.message));

// Stale reads let the page load, and show a pending guess, while the chain is halted.
const client = new Client(location.origin, { allowStaleReads: true });
const contract = await client.loadContract("CONTRACT_NAME");
// This works only on a devnet. Elsewhere, a page signs with a session key that the player approves.
const player = await client.getDevnetSigner("player0");

async function showScore() {
  const row = await contract.getRow("players", [player.account]);
  const note = client.getFreshness()?.isStale ? " (stale: the node is not receiving blocks)" : "";
  document.querySelector("#score").textContent = `Score of ${player.account}: ${row?.score ?? 0}${note}`;
}

async function showOutcome(outcome) {
  if (outcome instanceof Error || outcome.outcome !== "executed") {
    status.textContent = outcome.message ?? `Not accepted: ${outcome.error_details?.name ?? outcome.error_code}`;
    return;
  }
  // The guess is final, and the chain rolls the die about a block later.
  status.textContent = "Rolling…";
  const { value, receipt } = await contract.waitForSettlement(outcome, "roll_die");
  document.querySelector("#die").textContent = "⚀⚁⚂⚃⚄⚅"[value - 1];
  const link = document.createElement("a");
  link.href = `explorer#/transactions/${receipt.id}`;
  link.textContent = `Final at height ${receipt.height}`;
  status.replaceChildren(`Rolled ${value}. ${value === outcome.args.number ? "You win!" : "No luck."} `, link);
  await showScore();
}

let isSending = false;
let pendingCount = 0;

function updateControls() {
  controls.disabled = isSending || pendingCount > 0;
}

async function sendGuess(number) {
  status.textContent = "Rolling…";
  isSending = true;
  updateControls();
  try {
    await contract.callAction(player, "guess", { number });
  } catch (error) {
    // That guess may still execute. It stays pending until the watcher below reports its outcome.
    if (!(error instanceof UnknownOutcomeError)) status.textContent = error.message;
  }
  isSending = false;
  updateControls();
}

for (const button of controls.elements) {
  // The second click of a double click has a `detail` of 2.
  button.onclick = (event) => event.detail > 1 || sendGuess(Number(button.textContent));
}
status.textContent = "Pick a number.";
// The client stores each signed guess. This reports them, also those of other tabs and from before a reload.
client.watchTransactions({
  sender: player.account,
  contract: contract.name,
  onPending(transactions) {
    pendingCount = transactions.filter(({ action }) => action === "guess").length;
    updateControls();
    if (pendingCount > 0) status.textContent = "Rolling…";
  },
  onSettled: ({ action }, outcome) => action === "guess" && showOutcome(outcome),
});
await showScore();
