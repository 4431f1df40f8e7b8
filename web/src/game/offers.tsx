import type { Account, ChainInfo } from "@meterchain/client";
import type { ComponentChildren } from "preact";

import { ErrorAlert } from "../common/components.js";
import { formatDuration } from "../common/format.js";
import { Artwork, CHEST_PATH, type Item, PACK_PATH } from "./artwork.js";
import { describeError } from "./messages.js";
import { type GameAction, PACK_SIZE, type usePurchases } from "./purchases.js";

/** How many previous blocks' seeds a contract can read. */
const SEED_HISTORY_LENGTH = 172_800n;
/** Six hours, if no slot is missed. */
const EXPIRY_WARNING_BLOCK_COUNT = 43_200n;

const PENDING_MESSAGES = new Map([
  ["open_pack", "Your pack is pending."],
  ["buy_chest", "Your purchase is pending."],
  ["open_chest", "Opening your chest is pending."],
  ["claim_coins", "Your claim is pending."],
  ["ranked_raid", "Your attack is pending."],
]);

export interface OfferProps {
  chain: ChainInfo;
  account: Account;
  purchases: ReturnType<typeof usePurchases>;
  /** Whether the displayed state is current and has the effects of the latest purchase. */
  isCurrent: boolean;
}

export function PackOffer(props: OfferProps) {
  return (
    <Offer
      {...props}
      title="Pack"
      rarity="rare"
      path={PACK_PATH}
      actions={["open_pack"]}
      label="Open a pack"
      action="open_pack"
    >
      <p class="note">{PACK_SIZE} free items, drawn from the random bytes that the block records.</p>
    </Offer>
  );
}

interface ChestOfferProps extends OfferProps {
  revealHeight: bigint | undefined;
  /** Whether the player has never had coins, and the contract gives them to such a player. */
  canClaimCoins: boolean;
}

export function ChestOffer({ revealHeight, canClaimCoins, ...props }: ChestOfferProps) {
  const { account, chain, purchases, isCurrent } = props;
  function describeChest(): Pick<OfferDisplayProps, "label" | "action"> & { notice?: ComponentChildren } {
    if (revealHeight === undefined) return { label: "Buy a chest", action: "buy_chest" };
    const waitBlockCount = revealHeight - BigInt(account.height);
    if (waitBlockCount > 0n) return { label: `Blocks to wait: ${waitBlockCount}` };
    const remainingBlockCount = waitBlockCount + SEED_HISTORY_LENGTH;
    if (remainingBlockCount <= 0n) {
      const notice = (
        <p role="alert" class="warning">
          Your last chest expired unopened.
        </p>
      );
      return { label: "Buy a chest", action: "buy_chest", notice };
    }
    const duration = formatDuration(
      (Number(remainingBlockCount) * chain.parameters.slot_duration_us) / 1_000,
    );
    const notice =
      remainingBlockCount <= EXPIRY_WARNING_BLOCK_COUNT ? (
        <p role="alert" class="warning">
          Your chest expires in {duration}. Open it now, or it is lost.
        </p>
      ) : (
        <p class="note">Your chest expires in {duration}.</p>
      );
    return { label: "Open the chest", action: "open_chest", notice };
  }
  const { notice, ...button } = describeChest();
  return (
    <Offer
      {...props}
      {...button}
      title="Chest"
      rarity="legendary"
      path={CHEST_PATH}
      actions={["buy_chest", "open_chest", "claim_coins"]}
    >
      <p class="note">
        One item, rare or better, for 100 coins. You pay first, and the seed of a later block decides. Open it
        within a day.
      </p>
      {notice}
      {canClaimCoins && (
        <div class="controls">
          <button
            disabled={purchases.isBusy || !isCurrent}
            onClick={(event) => purchases.handleClick("claim_coins", event)}
          >
            Claim your first coins
          </button>
        </div>
      )}
    </Offer>
  );
}

interface OfferDisplayProps extends OfferProps {
  title: string;
  rarity: Item["rarity"];
  path: string;
  /** The actions whose progress and errors the offer shows. */
  actions: string[];
  label: string;
  action?: GameAction;
  children: ComponentChildren;
}

export function Offer({
  chain,
  account,
  purchases,
  isCurrent,
  title,
  rarity,
  path,
  actions,
  label,
  action,
  children,
}: OfferDisplayProps) {
  const { pendingActions, failure, isBusy, handleClick } = purchases;
  const pendingAction = pendingActions.find((candidate) => actions.includes(candidate));
  return (
    <section class={`panel offer ${rarity} ${pendingAction ? "busy" : ""}`} aria-label={title}>
      <Artwork path={path} />
      <h2>{title}</h2>
      {children}
      <div class="controls">
        <button
          class="primary"
          disabled={isBusy || !isCurrent || !action}
          onClick={(event) => action && handleClick(action, event)}
        >
          {label}
        </button>
      </div>
      {pendingAction && (
        <p class="note pending" aria-live="polite">
          {PENDING_MESSAGES.get(pendingAction)} It is charged at most once, even if you reload or close this
          page.
        </p>
      )}
      {failure && actions.includes(failure.action) && (
        <ErrorAlert error={describeError(failure.error, chain, account.slot)} />
      )}
    </section>
  );
}
