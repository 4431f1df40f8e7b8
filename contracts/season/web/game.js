// Shows the game's rows as they change, and sends the player's calls. No deadline needs this page to be open.

import { client, sponsor } from "./account.js";
import { combineActions } from "./client.js";
import { bindTask, createListItem, formatTime, getElement, showError } from "./view.js";

/** @import { Contract, Receipt, Signer } from "./client.js" */
/** @typedef {{ mover: string | null, other_player: string, stone_count: number, deadline_us: bigint }} Match */
/** @typedef {{ seller: string, bidder: string, amount: bigint, end_time_us: bigint }} Auction */

const ENTRY_FEE = 1n;
const ITEM_PRICE = 10n;
const SPIN_PRICE = 5n;
const BID_INCREMENT = 5n;
const AUCTION_DURATION_S = 3_600;
const MAX_TAKEN_COUNT = 3;

const [season, token] = await Promise.all([client.loadContract("season"), client.loadContract("token")]);

/**
 * Calls `showRows` with the rows that have `prefix`, and again after each change.
 * @template Value
 * @param {Contract} contract
 * @param {string} table
 * @param {string[]} prefix
 * @param {(rows: { key: unknown[], value: Value }[]) => void} showRows
 */
function watchTable(contract, table, prefix, showRows) {
  const followRows = async () => {
    for await (const { rows } of contract.watchRows(table, { prefix }))
      showRows(/** @type {{ key: unknown[], value: Value }[]} */ (rows));
  };
  followRows().catch(showError);
}

/**
 * @param {string} player
 * @param {Receipt["events"][number]} event
 */
function describeEvent(player, { contract, name, data }) {
  const fields = /** @type {Record<string, string>} */ (data);
  switch (`${contract}.${name}`) {
    case "season.match_ended": {
      const result = fields.winner === player ? `beat ${fields.loser}` : `lost to ${fields.winner}`;
      return `You ${result}${fields.is_timeout ? " by timeout" : ""}`;
    }
    case "season.auction_settled":
      if (fields.buyer === fields.seller) return `Nobody bid for item ${fields.item_id}`;
      return `You ${fields.buyer === player ? "bought" : "sold"} item ${fields.item_id} for ${fields.amount} coins`;
    case "season.spin_settled":
      return fields.prize === "0" ? "Your spin lost" : `Your spin won ${fields.prize} coins`;
    default:
      return undefined;
  }
}

/**
 * @param {string} player
 * @param {number} fromHeight
 */
async function followResults(player, fromHeight) {
  for await (const { transactions } of client.subscribeBlocks({ topic: player, fromHeight }))
    for (const event of transactions.flatMap(({ events }) => events)) {
      const text = event.topics.includes(player) && describeEvent(player, event);
      if (text) getElement("#results").prepend(createListItem(text));
    }
}

/** @param {Signer} session */
export async function startGame(session) {
  const player = session.account;

  /**
   * With a `price`, one transaction approves it and makes the call, so no approval outlasts a failure.
   * @param {string} action
   * @param {Record<string, unknown>} args
   * @param {bigint} [price]
   */
  function callSeason(action, args, price) {
    const calls = [season.createAction(action, args)];
    if (price) calls.unshift(token.createAction("approve", { spender: "season", amount: price }));
    return client.sendAction(session, combineActions(calls), { sponsor });
  }

  /** @param {{ key: unknown[], value: Match }} row */
  function createMatchItem({ key: [match_id], value: { mover, other_player, stone_count, deadline_us } }) {
    const deadline = `until ${formatTime(deadline_us)}`;
    if (mover === null)
      return other_player === player
        ? createListItem(`You wait for an opponent ${deadline}`)
        : createListItem(`${other_player} waits ${deadline}`, {
            Join: () => callSeason("join_match", { match_id }),
          });
    const stones = `${"●".repeat(stone_count)} ${stone_count} left.`;
    if (mover !== player) return createListItem(`${stones} ${mover} moves ${deadline}`);
    /** @type {Record<string, () => unknown>} */
    const moves = {};
    for (let count = 1; count <= Math.min(MAX_TAKEN_COUNT, stone_count); count++)
      moves[`Take ${count}`] = () => callSeason("take_stones", { match_id, count });
    return createListItem(`${stones} You move against ${other_player} ${deadline}`, moves);
  }

  /** @param {{ key: unknown[], value: Auction }} row */
  function createAuctionItem({ key, value: { seller, bidder, amount, end_time_us } }) {
    const item_id = /** @type {bigint} */ (key[0]);
    const bid = bidder === seller ? "no bid" : `${bidder} bids ${amount}`;
    const text = `Item ${item_id} of ${seller}: ${bid}, until ${formatTime(end_time_us)}`;
    if (seller === player)
      return createListItem(text, { "End now": () => callSeason("end_auction", { item_id }) });
    const nextAmount = amount + BID_INCREMENT;
    const placeBid = () => callSeason("place_bid", { item_id, amount: nextAmount }, nextAmount);
    return createListItem(text, bidder === player ? {} : { [`Bid ${nextAmount}`]: placeBid });
  }

  /** @param {{ key: unknown[] }} row */
  function createOwnedItem({ key }) {
    const item_id = /** @type {bigint} */ (key[1]);
    const openAuction = () => callSeason("open_auction", { item_id, duration_s: AUCTION_DURATION_S });
    return createListItem(`Your item ${item_id}`, { "Start an auction": openAuction });
  }

  bindTask(getElement("#join-season"), () => callSeason("join_season", {}, ENTRY_FEE));
  bindTask(getElement("#buy-item"), () => callSeason("buy_item", {}, ITEM_PRICE));
  bindTask(getElement("#spin"), () => callSeason("spin", {}, SPIN_PRICE));
  bindTask(getElement("#open-match"), () =>
    callSeason("open_match", { match_id: crypto.getRandomValues(new BigUint64Array(1))[0] }),
  );

  getElement("#player").textContent = player;
  followResults(player, (await client.getStatus()).final_height + 1).catch(showError);
  watchTable(token, "balances", [player], (/** @type {{ value: bigint }[]} */ [row]) => {
    getElement("#coins").textContent = String(row?.value ?? 0);
  });
  watchTable(season, "pot", [], (/** @type {{ value: bigint }[]} */ [row]) => {
    getElement("#pot").textContent = String(row?.value ?? 0);
  });
  watchTable(season, "points", [player], (/** @type {{ value: bigint }[]} */ [row]) => {
    getElement("#points").textContent = String(row?.value ?? 0);
    getElement("#join-season").hidden = row !== undefined;
    getElement("#open-match").hidden = row === undefined;
  });
  watchTable(season, "season", [], (/** @type {{ value: { end_time_us: bigint } }[]} */ [row]) => {
    const endTime = row && new Date(Number(row.value.end_time_us / 1_000n)).toLocaleString();
    getElement("#season").textContent = endTime ? `End and payout: ${endTime}` : "No season has started";
  });
  watchTable(season, "matches", [], (/** @type {{ key: unknown[], value: Match }[]} */ rows) => {
    const relevantRows = rows.filter(
      ({ value }) => value.mover === null || [value.mover, value.other_player].includes(player),
    );
    getElement("#matches").replaceChildren(...relevantRows.map(createMatchItem));
  });
  watchTable(season, "auctions", [], (/** @type {{ key: unknown[], value: Auction }[]} */ rows) => {
    getElement("#auctions").replaceChildren(...rows.map(createAuctionItem));
  });
  watchTable(season, "items", [player], (rows) => {
    getElement("#items").replaceChildren(...rows.map(createOwnedItem));
  });
}
