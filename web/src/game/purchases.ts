/** The player's transactions: those that are undecided, in any tab, and the latest outcome. */

import { ExecutionError, MeterchainError, type Receipt, UnknownOutcomeError } from "@meterchain/client";
import { useCallback, useEffect, useRef, useState } from "preact/hooks";

import { client } from "../common/client.js";
import { reloadQueries } from "../common/query.js";
import { CONTRACT_NAME, type GameContext, isStored } from "./session.js";
import { useTask } from "./task.js";

export const PACK_SIZE = 5;
export const BOSS_NUMBER = 0;
/** The default of Windows and macOS. A click that follows another within it is ignored. */
const DOUBLE_CLICK_MS = 500;

export type GameAction = "open_pack" | "buy_chest" | "open_chest" | "claim_coins" | "ranked_raid";

export interface Purchase {
  receipt: Receipt;
  /** From the click, if that was in this page. */
  latencyMs: number | undefined;
}

function createAction(arcade: GameContext["arcade"], action: GameAction) {
  if (action === "open_pack") return arcade.createAction(action, { count: PACK_SIZE });
  if (action === "ranked_raid") return arcade.createAction(action, { boss: BOSS_NUMBER });
  return arcade.createAction(action, {});
}

export function usePurchases({ chain, arcade, session }: GameContext) {
  const [pendingActions, setPendingActions] = useState<string[]>();
  const [latestPurchase, setLatestPurchase] = useState<Purchase>();
  const [failure, setFailure] = useState<{ action: string; error: unknown }>();
  const [isDebouncing, setDebouncing] = useState(false);
  const { isRunning, runTask } = useTask();
  const lastClickTimeRef = useRef(-Infinity);
  const startTimeRef = useRef<number | undefined>(undefined);

  useEffect(() => {
    const controller = new AbortController();
    void client.watchTransactions({
      sender: session.account,
      contract: CONTRACT_NAME,
      signal: controller.signal,
      onPending: (transactions) => setPendingActions(transactions.map(({ action }) => action)),
      onSettled({ action }, outcome) {
        const startTime = startTimeRef.current;
        startTimeRef.current = undefined;
        if (outcome instanceof MeterchainError) setFailure({ action, error: outcome });
        else if (outcome.outcome !== "executed")
          setFailure({ action, error: new ExecutionError(outcome, true) });
        else {
          setFailure(undefined);
          setLatestPurchase({ receipt: outcome, latencyMs: startTime && performance.now() - startTime });
        }
      },
    });
    return () => controller.abort();
  }, [session.account]);

  function handleClick(action: GameAction, { timeStamp }: MouseEvent) {
    // A transaction can be final before the second click, which would then hit the next offer.
    if (timeStamp - lastClickTimeRef.current < DOUBLE_CLICK_MS) return;
    lastClickTimeRef.current = timeStamp;
    setDebouncing(true);
    setTimeout(() => setDebouncing(false), DOUBLE_CLICK_MS);
    runTask(async () => {
      setFailure(undefined);
      startTimeRef.current = timeStamp;
      try {
        if (!(await isStored(chain, session))) return;
        await client.sendAction(session, createAction(arcade, action));
      } catch (error) {
        // The watcher keeps that transaction pending, and reports its outcome.
        if (error instanceof UnknownOutcomeError) return;
        startTimeRef.current = undefined;
        setFailure({ action, error });
        // The displayed state may be what allowed the click.
        reloadQueries();
      }
    });
  }

  const clearFailure = useCallback(() => setFailure(undefined), []);
  const isBusy = isRunning || isDebouncing || pendingActions?.length !== 0;
  return { pendingActions: pendingActions ?? [], latestPurchase, failure, isBusy, handleClick, clearFailure };
}
