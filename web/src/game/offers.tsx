import type { ChainInfo, Contract, Receipt } from "@meterchain/client";
import type { ComponentChildren } from "preact";

import { ErrorAlert } from "../common/components.js";
import type { abi } from "./abi.js";
import { Artwork, CHEST_PATH, type Item, PACK_PATH } from "./artwork.js";
import type { Session } from "./session.js";
import { useTask } from "./task.js";

const PACK_SIZE = 5;
/** How many previous blocks' seeds a contract can read. */
const SEED_HISTORY_LENGTH = 172_800;

export interface GameContext {
  chain: ChainInfo;
  arcade: Contract<typeof abi>;
  session: Session;
}

export interface PlayResult {
  items: Item[];
  receipt: Receipt;
  latencyMs: number;
}

interface OfferProps extends GameContext {
  onResult: (result: PlayResult) => void;
}

export function PackOffer({ arcade, session, ...props }: OfferProps) {
  async function openPack() {
    const { value, receipt } = await arcade.callAction(session, "open_pack", { count: PACK_SIZE });
    return { items: value, receipt };
  }
  return (
    <Offer {...props} title="Pack" rarity="rare" path={PACK_PATH} label="Open a pack" sendAction={openPack}>
      {PACK_SIZE} free items, drawn from the random bytes that the block records.
    </Offer>
  );
}

export function ChestOffer({
  arcade,
  session,
  height,
  revealHeight,
  ...props
}: OfferProps & { height: number; revealHeight: bigint | undefined }) {
  async function buyChest() {
    const { receipt } = await arcade.callAction(session, "buy_chest", {});
    return { items: [], receipt };
  }
  async function openChest() {
    const { value, receipt } = await arcade.callAction(session, "open_chest", {});
    return { items: [value], receipt };
  }
  function selectButton() {
    const remainingBlockCount = Number(revealHeight) - height;
    if (revealHeight === undefined || remainingBlockCount <= -SEED_HISTORY_LENGTH)
      return { label: "Buy a chest", sendAction: buyChest };
    return remainingBlockCount > 0
      ? { label: `Blocks to wait: ${remainingBlockCount}` }
      : { label: "Open the chest", sendAction: openChest };
  }
  return (
    <Offer {...props} title="Chest" rarity="legendary" path={CHEST_PATH} {...selectButton()}>
      One item, rare or better, for 100 coins. You pay first, and the seed of a later block decides.
    </Offer>
  );
}

interface OfferDisplayProps extends Pick<OfferProps, "chain" | "onResult"> {
  title: string;
  rarity: Item["rarity"];
  path: string;
  label: string;
  sendAction?: () => Promise<Omit<PlayResult, "latencyMs">>;
  children: ComponentChildren;
}

function Offer({ chain, onResult, title, rarity, path, label, sendAction, children }: OfferDisplayProps) {
  const { isRunning, error, runTask } = useTask(chain);
  function handleClick(event: Event) {
    if (!sendAction) return;
    runTask(async () => {
      const result = await sendAction();
      onResult({ ...result, latencyMs: performance.now() - event.timeStamp });
    });
  }
  return (
    <section class={`panel offer ${rarity} ${isRunning ? "busy" : ""}`} aria-label={title}>
      <Artwork path={path} />
      <h2>{title}</h2>
      <p class="note">{children}</p>
      <div class="controls">
        <button class="primary" disabled={isRunning || !sendAction} onClick={handleClick}>
          {label}
        </button>
      </div>
      <ErrorAlert error={error} />
    </section>
  );
}
