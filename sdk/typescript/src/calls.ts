/** Several calls in one transaction. An action, a transaction and a receipt describe the last in their own fields. */

import type { Action, Receipt } from "./models.js";

export const MAX_CALL_COUNT = 8;

/**
 * Returns up to 8 `actions` as one, which has one signature and one bill, and keeps the writes of all or of none.
 * Only the last may draw, and none may be a system action. It needs protocol version 5.
 */
export function combineActions(actions: readonly Action[]): Action {
  const calls = actions.flatMap(({ leadingActions = [], ...action }) => [...leadingActions, action]);
  const last = calls.at(-1);
  if (!last || calls.length > MAX_CALL_COUNT)
    throw new RangeError(`transaction has ${calls.length} calls, expected 1 to ${MAX_CALL_COUNT}`);
  if (calls.length === 1) return last;
  const systemCall = calls.find(({ contract }) => contract === "system");
  if (systemCall)
    throw new RangeError(`system.${systemCall.action} must be the only call of its transaction`);
  return { ...last, leadingActions: calls.slice(0, -1) };
}

export function listActions(action: Action): Action[] {
  return [...(action.leadingActions ?? []), action];
}

/** Returns the calls of a receipt or of a transaction, in the order in which they run. */
export function listCalls<T extends { leading_calls?: readonly unknown[] | undefined }>(
  value: T,
): (T | NonNullable<T["leading_calls"]>[number])[] {
  return [...(value.leading_calls ?? []), value];
}

/** Returns `contract.action` for the call that failed, or else for each call. */
export function describeCalls(receipt: Receipt): string {
  const names = listCalls(receipt).map(({ contract, action }) => `${contract}.${action}`);
  return names[receipt.failed_call_index ?? -1] ?? names.join(" + ");
}
