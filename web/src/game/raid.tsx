/** The boss and the leaderboard, which all players change and every page follows. */

import type { RowView } from "@meterchain/client";
import { useCallback, useEffect, useState } from "preact/hooks";

import { ErrorAlert, Panel } from "../common/components.js";
import { formatInteger } from "../common/format.js";
import { Offer, type OfferProps } from "./offers.js";
import { BOSS_NUMBER } from "./purchases.js";
import type { GameContext } from "./session.js";

const BOSS_HEALTH = 100_000;
const LEADER_COUNT = 10;
const BOSS_PATH = "M4 3l4 4h8l4-4v10l-3 3v5H7v-5l-3-3zM8 11l2 2M16 11l-2 2M10 17v4M14 17v4";

/** Returns the latest view that `watch` has yielded. A hidden tab follows nothing. */
function useRows<R>(watch: (signal: AbortSignal) => AsyncIterable<RowView<R>>) {
  const [state, setState] = useState<{ view?: RowView<R>; error?: unknown }>({});
  useEffect(() => {
    let controller = new AbortController();
    function restartWatch() {
      controller.abort();
      if (document.hidden) return;
      const { signal } = (controller = new AbortController());
      void (async () => {
        for await (const view of watch(signal)) setState({ view });
      })().catch((error: unknown) => signal.aborted || setState({ error }));
    }
    restartWatch();
    document.addEventListener("visibilitychange", restartWatch);
    return () => {
      document.removeEventListener("visibilitychange", restartWatch);
      controller.abort();
    };
  }, [watch]);
  return state;
}

export function BossOffer({ arcade, ...offerProps }: OfferProps & Pick<GameContext, "arcade">) {
  const { view, error } = useRows(
    useCallback((signal) => arcade.watchRows("bosses", { key: [BOSS_NUMBER], signal }), [arcade]),
  );
  const { damage, defeat_count } = view?.rows[0]?.value ?? { damage: 0, defeat_count: 0n };
  return (
    <Offer
      {...offerProps}
      title="Boss"
      rarity="epic"
      path={BOSS_PATH}
      actions={["ranked_raid"]}
      label="Attack"
      action="ranked_raid"
    >
      {view && (
        <>
          <meter aria-label="Boss health" max={BOSS_HEALTH} value={BOSS_HEALTH - damage} />
          <p class="note">
            {formatInteger(BOSS_HEALTH - damage)} of {formatInteger(BOSS_HEALTH)} health. Defeats:{" "}
            {formatInteger(defeat_count)}
          </p>
        </>
      )}
      <ErrorAlert error={error} />
    </Offer>
  );
}

export function Leaderboard({ arcade, account }: Pick<GameContext, "arcade"> & { account: string }) {
  const { view, error } = useRows(
    useCallback(
      (signal) => arcade.watchRows("leaderboard", { limit: LEADER_COUNT, reverse: true, signal }),
      [arcade],
    ),
  );
  return (
    <Panel title="Leaderboard">
      <ErrorAlert error={error} />
      {view?.pauseReason && <p class="note">The leaderboard is being rebuilt.</p>}
      {view?.rows.length === 0 && <p class="note">Nobody has attacked the boss yet.</p>}
      <ol class="leaders" aria-label="Leaderboard">
        {view?.rows.map(({ key: [damage, name] }) => (
          <li key={name} aria-current={name === account}>
            <span>{name}</span> <span>{formatInteger(damage)}</span>
          </li>
        ))}
      </ol>
    </Panel>
  );
}
