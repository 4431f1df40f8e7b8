import { useCallback, useEffect, useRef, useState } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert, Panel, QueryResult, Statistics } from "../common/components.js";
import { formatInteger, formatMicroseconds } from "../common/format.js";
import { useQuery } from "../common/query.js";
import { type Item, ItemList } from "./artwork.js";
import { BANNED_MESSAGE, isRestrictionError, PAUSED_MESSAGE } from "./messages.js";
import { ChestOffer, PackOffer } from "./offers.js";
import { OwedPayouts } from "./owed-payouts.js";
import { type Purchase, usePurchases } from "./purchases.js";
import { BossOffer, Leaderboard } from "./raid.js";
import { checkKeyStatus, type GameContext } from "./session.js";
import { ApprovalRequest } from "./sign-in.js";

/** A receipt or a refusal refreshes the page at once, so polling only finds what others have changed. */
const IDLE_REFRESH_INTERVAL_MS = 30_000;
/** For the node's status, and for a ban or a pause, which leave the player nothing to click. */
export const AVAILABILITY_REFRESH_INTERVAL_MS = 10_000;
const WAITING_REFRESH_INTERVAL_MS = 500;
/** The buttons are disabled for less than this in an ordinary purchase. */
const SLOW_NODE_NOTICE_DELAY_MS = 2_000;
const INVENTORY_PAGE_SIZE = 30n;

/** For the actions that give no items. */
const RESULT_TITLES = new Map([
  ["buy_chest", "The chest is paid for"],
  ["ranked_raid", "You have hit the boss"],
  ["claim_coins", "You have the coins for a chest"],
]);

/** Loads the items before the serial number `requestedEnd`, by default the newest, in descending order. */
async function loadInventory(
  { arcade, session: { account } }: GameContext,
  requestedEnd: bigint | undefined,
) {
  const itemCount = (await arcade.getRow("players", [account]))?.item_count ?? 0n;
  // Serial numbers count from 0, so the scan can start at any page.
  const end = requestedEnd ?? itemCount;
  const start = end > INVENTORY_PAGE_SIZE ? end - INVENTORY_PAGE_SIZE : 0n;
  const items = [];
  const rows = arcade.scanRows("items", {
    prefix: [account],
    after: start > 0n ? [account, start - 1n] : undefined,
    limit: Number(end - start),
  });
  for await (const { value } of rows) items.unshift(value);
  return { itemCount, items, start, end };
}

async function loadPlayer(context: GameContext, inventoryEnd: bigint | undefined) {
  const { arcade, chain, session } = context;
  const [account, { is_paused }, coinCount, chest, inventory] = await Promise.all([
    client.getAccount(session.account),
    client.getContractInfo(arcade.name),
    arcade.getRow("balances", [session.account]),
    arcade.getRow("chests", [session.account]),
    loadInventory(context, inventoryEnd),
  ]);
  const restriction = account.is_banned ? BANNED_MESSAGE : is_paused ? PAUSED_MESSAGE : undefined;
  return {
    account,
    restriction,
    coinCount,
    chest,
    inventory,
    keyStatus: await checkKeyStatus(chain, session, account),
  };
}

function getRefreshIntervalMs({
  account,
  restriction,
  chest,
  keyStatus,
}: Awaited<ReturnType<typeof loadPlayer>>): number {
  const isWaiting = keyStatus === "new" || (chest !== undefined && chest.reveal_height > account.height);
  if (isWaiting) return WAITING_REFRESH_INTERVAL_MS;
  return restriction ? AVAILABILITY_REFRESH_INTERVAL_MS : IDLE_REFRESH_INTERVAL_MS;
}

export function PlayerView({ arcade, chain, session, isLive }: GameContext & { isLive: boolean }) {
  const purchases = usePurchases({ arcade, chain, session });
  const { latestPurchase, failure, clearFailure } = purchases;
  const [inventoryEnd, setInventoryEnd] = useState<bigint>();
  // A purchase is shown together with the state that it led to.
  const load = useCallback(
    async () => ({
      ...(await loadPlayer({ arcade, chain, session }, inventoryEnd)),
      purchase: latestPurchase,
    }),
    [arcade, chain, session, inventoryEnd, latestPurchase],
  );
  const query = useQuery(load, getRefreshIntervalMs);
  const needsApproval = query.data !== undefined && query.data.keyStatus !== "approved";
  // The approval request explains such a failure, which would be false after the renewal.
  useEffect(() => {
    if (needsApproval && failure) clearFailure();
  }, [needsApproval, failure, clearFailure]);
  // A pending transaction and a failed query have their own messages.
  const isWaitingForNode =
    purchases.pendingActions.length === 0 &&
    !query.error &&
    (purchases.isBusy || query.data?.purchase !== latestPurchase);
  const hasAction = (action: string) => arcade.abi.actions.some(({ name }) => name === action);
  return (
    <QueryResult query={query}>
      {({ account, restriction, coinCount, chest, inventory, keyStatus, purchase }) => {
        const offerProps = {
          chain,
          account,
          purchases: isRestrictionError(purchases.failure?.error)
            ? { ...purchases, failure: undefined }
            : purchases,
          isCurrent: isLive && !query.error && !restriction && purchase === latestPurchase,
        };
        return keyStatus === "approved" || account.is_banned ? (
          <>
            <ErrorAlert error={restriction} />
            {isWaitingForNode && <SlowNodeNotice />}
            <Statistics
              values={{
                Player: <a href={`explorer#/accounts/${account.name}`}>{account.name}</a>,
                Coins: formatInteger(coinCount ?? 0n),
                Items: formatInteger(inventory.itemCount),
                "CPU used": formatMicroseconds(account.cpu.used_us),
              }}
            />
            <div class="columns">
              <PackOffer {...offerProps} />
              <ChestOffer
                {...offerProps}
                revealHeight={chest?.reveal_height}
                canClaimCoins={coinCount === undefined && hasAction("claim_coins")}
              />
            </div>
            {hasAction("ranked_raid") && (
              <div class="columns">
                <BossOffer {...offerProps} arcade={arcade} />
                <Leaderboard arcade={arcade} account={account.name} />
              </div>
            )}
            {purchase && <ResultPanel key={purchase.receipt.id} arcade={arcade} {...purchase} />}
            <OwedPayouts
              key={`owed ${purchase?.receipt.failed_calls ? purchase.receipt.id : ""}`}
              chain={chain}
              session={session}
            />
            <Inventory {...inventory} onNavigate={setInventoryEnd} />
          </>
        ) : (
          <ApprovalRequest chain={chain} session={session} keyStatus={keyStatus} />
        );
      }}
    </QueryResult>
  );
}

function SlowNodeNotice() {
  const [isDue, setIsDue] = useState(false);
  useEffect(() => {
    const timer = setTimeout(() => setIsDue(true), SLOW_NODE_NOTICE_DELAY_MS);
    return () => clearTimeout(timer);
  }, []);
  if (!isDue) return null;
  return (
    <p class="warning" aria-live="polite">
      The node is slow to answer. The buttons work again once it has, or the request has timed out.
    </p>
  );
}

type InventoryProps = Awaited<ReturnType<typeof loadInventory>> & {
  onNavigate: (end: bigint | undefined) => void;
};

function Inventory({ items, itemCount, start, end, onNavigate }: InventoryProps) {
  const newerEnd = end + INVENTORY_PAGE_SIZE;
  return (
    <Panel title="Your items">
      {itemCount > INVENTORY_PAGE_SIZE && (
        <div class="controls">
          <button
            disabled={end >= itemCount}
            onClick={() => onNavigate(newerEnd < itemCount ? newerEnd : undefined)}
          >
            Newer
          </button>
          <span>
            {formatInteger(itemCount - end + 1n)} to {formatInteger(itemCount - start)} of{" "}
            {formatInteger(itemCount)}
          </span>
          <button disabled={start === 0n} onClick={() => onNavigate(start)}>
            Older
          </button>
        </div>
      )}
      {items.length > 0 ? (
        <ItemList items={items} />
      ) : (
        <p class="note">Open a pack to get your first items.</p>
      )}
    </Panel>
  );
}

function getItems(arcade: GameContext["arcade"], receipt: Purchase["receipt"]): Item[] {
  if (receipt.action === "open_pack") return arcade.getReturnValue(receipt, "open_pack");
  return receipt.action === "open_chest" ? [arcade.getReturnValue(receipt, "open_chest")] : [];
}

function ResultPanel({ arcade, receipt, latencyMs }: Purchase & Pick<GameContext, "arcade">) {
  const items = getItems(arcade, receipt);
  const title = RESULT_TITLES.get(receipt.action);
  const panelRef = useRef<HTMLElement>(null);
  useEffect(() => {
    panelRef.current?.scrollIntoView({ block: "nearest" });
  }, []);
  return (
    <section ref={panelRef} class="panel reveal" role="status">
      {title ? <h2>{title}</h2> : <ItemList items={items} />}
      {receipt.failed_calls && (
        <p role="alert" class="warning">
          {receipt.calls
            ? "A payout of this draw failed, so it was recorded as owed to you."
            : "A payout of this draw failed. Show this receipt to the arcade's staff."}
        </p>
      )}
      <p class="note">
        <a href={`explorer#/transactions/${receipt.id}`}>Final at height {receipt.height}</a>
        {latencyMs !== undefined && ` after ${formatInteger(latencyMs)} ms`}, charged{" "}
        {formatMicroseconds(receipt.charged_us)}
      </p>
    </section>
  );
}
