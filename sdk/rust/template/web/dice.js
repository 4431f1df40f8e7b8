// `meterchain contract serve` forwards client.js, the explorer and the HTTP API to a node.
import { Client } from "./client.js";

const controls = document.querySelector("fieldset");
const status = document.querySelector("#status");
addEventListener("error", (event) => (status.textContent = event.error.message));

const client = new Client(location.origin);
const contract = await client.loadContract("CONTRACT_NAME");
// This works only on a devnet. Elsewhere, a page signs with a session key that the player approves.
const player = await client.getDevnetSigner("player0");

async function showScore() {
  const row = await contract.getRow("players", [player.account]);
  document.querySelector("#score").textContent = `Score of ${player.account}: ${row?.score ?? 0}`;
}

async function sendGuess(number) {
  controls.disabled = true;
  status.textContent = "Rolling…";
  try {
    const { value, receipt } = await contract.callAction(player, "guess", { number });
    document.querySelector("#die").textContent = "⚀⚁⚂⚃⚄⚅"[value - 1];
    const link = document.createElement("a");
    link.href = `explorer#/transactions/${receipt.id}`;
    link.textContent = `Final at height ${receipt.height}`;
    status.replaceChildren(`Rolled ${value}. ${value === number ? "You win!" : "No luck."} `, link);
    await showScore();
  } catch (error) {
    status.textContent = error.message;
  }
  controls.disabled = false;
}

for (const button of controls.elements) {
  button.onclick = () => sendGuess(Number(button.textContent));
}
await showScore();
status.textContent = "Pick a number.";
controls.disabled = false;
