// Shows the game's rows as they change, and sends the player's calls. No deadline needs this page to be open.

import { client, collectPendingCall, isSignedIn, sponsor } from "./account.js";
import { combineActions, ExecutionError, MeterchainError, UnknownOutcomeError } from "./client.js";
import { bindTask, formatTime, getElement, showError, showList, showPendingCall } from "./view.js";

/** @import { Contract, Receipt } from "./client.js" */
/** @import { Player } from "./account.js" */
/** @import { ListEntry } from "./view.js" */
/** @typedef {{ mover: string | null, other_player: string, stone_count: number, deadline_us: bigint }} Match */
/** @typedef {{ seller: string, bidder: string, amount: bigint, end_time_us: bigint }} Auction */

const ENTRY_FEE = 1n;
const ITEM_PRICE = 10n;
const SPIN_PRICE = 5n;
const BID_INCREMENT = 5n;
const AUCTION_DURATION_S = 3_600;
const MAX_TAKEN_COUNT = 3;
const MAX_RESULT_COUNT = 20;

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
 * @param {Receipt} receipt
 * @param {Receipt["events"][number]} event
 */
function describeEvent(player, { failed_calls }, { contract, name, data }) {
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
      if (fields.prize === "0") return "Your spin lost";
      return `Your spin won ${fields.prize} coins${failed_calls ? ", which could not be paid at once" : ""}`;
    default:
      return undefined;
  }
}

/**
 * Lists the prizes whose transfer has failed. They stay owed until anyone collects them.
 * @param {Player} player
 */
async function showOwedPrizes(player) {
  const { account, passkey } = player;
  /** @type {ListEntry[]} */
  const entries = [];
  for await (const { id, args } of client.listOwedCalls({ debtor: "season", sender: account })) {
    const collectPrize = () =>
      client
        .retryCall({ account, keys: [passkey] }, id)
        .catch(collectPendingCall)
        .finally(() => showOwedPrizes(player));
    const { amount } = /** @type {{ amount: string }} */ (args);
    entries.push({ key: id, text: `You are owed ${amount} coins`, tasks: { Collect: collectPrize } });
  }
  showList("#owed", entries);
}

/**
 * Shows the latest results, also those from while no page was open, and then each new one.
 * @param {Player} player
 */
async function followResults(player) {
  const { account } = player;
  /** @type {ListEntry[]} */
  const entries = [];
  const addResults = (/** @type {Receipt[]} */ receipts) => {
    for (const receipt of receipts)
      for (const [index, event] of receipt.events.entries()) {
        const text = event.topics.includes(account) && describeEvent(account, receipt, event);
        if (text) entries.unshift({ key: `${receipt.id} ${index}`, text });
      }
    entries.splice(MAX_RESULT_COUNT);
    showList("#results", entries);
  };
  const filter = { contract: "season" };
  const page = await client.getTopicHistory(account, { ...filter, limit: MAX_RESULT_COUNT });
  addResults(page.transactions.reverse());
  const followBlocks = async () => {
    for await (const { transactions } of client.subscribeBlocks({
      ...filter,
      topic: account,
      fromHeight: page.height + 1,
    })) {
      addResults(transactions);
      if (transactions.some(({ failed_calls }) => failed_calls)) showOwedPrizes(player).catch(showError);
    }
  };
  followBlocks().catch(showError);
  showOwedPrizes(player).catch(showError);
}

/** @param {Player} storedPlayer */
export async function startGame(storedPlayer) {
  const player = storedPlayer.account;
  const session = { account: player, keys: [storedPlayer.sessionKey] };

  /**
   * With a `price`, one transaction approves it and makes the call, so no approval outlasts a failure.
   * @param {string} action
   * @param {Record<string, unknown>} args
   * @param {bigint} [price]
   */
  async function callSeason(action, args, price) {
    if (!isSignedIn(storedPlayer)) throw new Error("You have signed out in another tab. Reload the page.");
    const calls = [season.createAction(action, args)];
    if (price) calls.unshift(token.createAction("approve", { spender: "season", amount: price }));
    try {
      await client.sendAction(session, combineActions(calls), { sponsor });
    } catch (error) {
      // The watcher keeps that call pending, and reports its outcome.
      if (!(error instanceof UnknownOutcomeError)) throw error;
    }
  }

  /**
   * @param {{ key: unknown[], value: Match }} row
   * @returns {ListEntry}
   */
  function createMatchItem({ key: [match_id], value: { mover, other_player, stone_count, deadline_us } }) {
    const [key, deadline] = [String(match_id), `until ${formatTime(deadline_us)}`];
    if (mover === null && other_player === player)
      return { key, text: `You wait for an opponent ${deadline}` };
    if (mover === null)
      return {
        key,
        text: `${other_player} waits ${deadline}`,
        tasks: { Join: () => callSeason("join_match", { match_id }) },
      };
    const stones = `${"●".repeat(stone_count)} ${stone_count} left.`;
    if (mover !== player) return { key, text: `${stones} ${mover} moves ${deadline}` };
    /** @type {Record<string, () => unknown>} */
    const tasks = {};
    for (let count = 1; count <= Math.min(MAX_TAKEN_COUNT, stone_count); count++)
      tasks[`Take ${count}`] = () => callSeason("take_stones", { match_id, count });
    return { key, text: `${stones} You move against ${other_player} ${deadline}`, tasks };
  }

  /**
   * @param {{ key: unknown[], value: Auction }} row
   * @returns {ListEntry}
   */
  function createAuctionItem({ key: [item_id], value: { seller, bidder, amount, end_time_us } }) {
    const [key, bid] = [String(item_id), bidder === seller ? "no bid" : `${bidder} bids ${amount}`];
    const text = `Item ${key} of ${seller}: ${bid}, until ${formatTime(end_time_us)}`;
    if (seller === player)
      return { key, text, tasks: { "End now": () => callSeason("end_auction", { item_id }) } };
    const nextAmount = amount + BID_INCREMENT;
    const placeBid = () => callSeason("place_bid", { item_id, amount: nextAmount }, nextAmount);
    return { key, text, tasks: bidder === player ? {} : { [`Bid ${nextAmount}`]: placeBid } };
  }

  /**
   * @param {{ key: unknown[] }} row
   * @returns {ListEntry}
   */
  function createOwnedItem({ key: [, item_id] }) {
    const openAuction = () => callSeason("open_auction", { item_id, duration_s: AUCTION_DURATION_S });
    return {
      key: String(item_id),
      text: `Your item ${String(item_id)}`,
      tasks: { "Start an auction": openAuction },
    };
  }

  bindTask(getElement("#join-season"), () => callSeason("join_season", {}, ENTRY_FEE));
  bindTask(getElement("#buy-item"), () => callSeason("buy_item", {}, ITEM_PRICE));
  bindTask(getElement("#spin"), () => callSeason("spin", {}, SPIN_PRICE));
  bindTask(getElement("#open-match"), () =>
    callSeason("open_match", { match_id: crypto.getRandomValues(new BigUint64Array(1))[0] }),
  );

  getElement("#player").textContent = player;
  // It resends the calls of every tab and of earlier pages until they are decided.
  await new Promise((resolve, reject) => {
    client
      .watchTransactions({
        sender: player,
        contract: "season",
        onPending(transactions) {
          showPendingCall(transactions.length > 0);
          resolve(undefined);
        },
        onSettled(_, outcome) {
          if (outcome instanceof MeterchainError) showError(outcome);
          else if (outcome.outcome !== "executed") showError(new ExecutionError(outcome, true));
          else getElement("#error").hidden = true;
        },
      })
      .catch(reject);
  });
  await followResults(storedPlayer);
  watchTable(season, "prize_pool", [], (/** @type {{ value: bigint }[]} */ [row]) => {
    getElement("#prize-pool").textContent = String(row?.value ?? 0);
  });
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
    showList("#matches", relevantRows.map(createMatchItem));
  });
  watchTable(season, "auctions", [], (/** @type {{ key: unknown[], value: Auction }[]} */ rows) => {
    showList("#auctions", rows.map(createAuctionItem));
  });
  watchTable(season, "items", [player], (rows) => {
    showList("#items", rows.map(createOwnedItem));
  });
}
