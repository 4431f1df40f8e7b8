// `meterchain contract serve` forwards client.js, style.css and the API to a node.
import { Client } from "./client.js";

/** @import { Receipt } from "@meterchain/client" */

const HISTORY_LENGTH = 50;

const client = new Client(location.origin, { allowStaleReads: true });
const player = new URLSearchParams(location.search).get("player")?.trim().toLowerCase();

/**
 * Describes an event that names the player.
 * @param {Receipt["events"][number]} event
 * @returns {string | undefined}
 */
function describeEvent({ contract, name, data }) {
  if (contract === "token" && name === "transferred")
    return data.to === player
      ? `Received ${data.amount} from ${data.from}`
      : `Paid ${data.amount} to ${data.to}`;
  if (contract !== "market" || name !== "sold") return undefined;
  const item = `${Object.keys(data.item)[0]} ${data.id}`;
  return data.seller === player
    ? `Sold ${item} to ${data.buyer} for ${data.price}`
    : `Bought ${item} from ${data.seller} for ${data.price}`;
}

/** @param {Receipt} receipt */
function showReceipt({ id, events }) {
  // A receipt that matches also has its events for other players.
  for (const event of events.filter(({ topics }) => topics?.includes(player))) {
    const description = describeEvent(event);
    if (description === undefined) continue;
    const link = Object.assign(document.createElement("a"), {
      href: `explorer#/transactions/${id}`,
      textContent: description,
    });
    const item = document.createElement("li");
    item.append(link);
    document.querySelector("ul").prepend(item);
  }
}

async function followFeed() {
  await client.getAccount(player);
  const token = await client.loadContract("token");
  async function showBalance() {
    const balance = (await token.getRow("balances", [player])) ?? 0n;
    document.querySelector("h2").textContent = `${player} has ${balance} tokens`;
  }

  let page = await client.getTopicHistory(player, { limit: HISTORY_LENGTH });
  const { transactions, height } = page;
  // A page can be short or empty before the history ends.
  while (page.next_cursor !== null && transactions.length < HISTORY_LENGTH) {
    const limit = HISTORY_LENGTH - transactions.length;
    page = await client.getTopicHistory(player, { limit, cursor: page.next_cursor });
    transactions.push(...page.transactions);
  }
  transactions.reverse().forEach(showReceipt);
  await showBalance();
  // The subscription starts where the history ends, so no event is missed or repeated.
  for await (const block of client.subscribeBlocks({ topic: player, fromHeight: height + 1 })) {
    block.transactions.forEach(showReceipt);
    // An outage must not end the feed. The next event reads the balance again.
    await showBalance().catch(() => (document.querySelector("h2").textContent = player));
  }
}

if (player) {
  document.querySelector("input").value = player;
  followFeed().catch((error) => {
    Object.assign(document.querySelector("[role=alert]"), {
      hidden: false,
      textContent: `The feed has stopped: ${error.message}`,
    });
  });
}
