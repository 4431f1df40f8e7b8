/** The filters and totals of a history. */

import type { ActionTotal } from "./models.js";
import { formatTopic, type TopicValue } from "./topics.js";

export interface HistoryFilter {
  /** Only blocks at or after this time. */
  from?: Date;
  /** Only blocks before this time. */
  to?: Date;
  /** The called contract. With `topic` or `event`, the one that emitted the event. */
  contract?: string;
  action?: string;
  event?: string;
  /** The value of any topic field of an event. */
  topic?: TopicValue;
}

export interface PageOptions {
  limit?: number;
  /** The `next_cursor` of the previous page. */
  cursor?: string | null;
}

export function createFilterQuery({ from, to, contract, action, event, topic }: HistoryFilter) {
  const convertTime = (time?: Date) => time && BigInt(time.getTime()) * 1_000n;
  return {
    from_time_us: convertTime(from),
    to_time_us: convertTime(to),
    contract,
    action,
    event,
    topic: formatTopic(topic),
  };
}

export function createHistoryOptions({ event, topic }: HistoryFilter) {
  return { getFirstHeight, needsNewNode: (event ?? topic) !== undefined };
}

/** Only the last page of a history can lack anything. */
function getFirstHeight(page: { first_height: number; next_cursor: string | null }): number {
  return page.next_cursor === null ? page.first_height : 0;
}

const SUMMED_FIELDS = [
  "executed_count",
  "failed_count",
  "rejected_count",
  "failed_call_count",
  "charged_us",
  "sponsored_us",
] as const;

/** Returns one total for each action, ordered by contract and action. */
export function mergeTotals(totals: ActionTotal[]): ActionTotal[] {
  const sums = new Map<string, ActionTotal>();
  for (const total of totals) {
    const key = `${total.contract} ${total.action}`;
    const sum = { ...total };
    for (const field of SUMMED_FIELDS) sum[field] += sums.get(key)?.[field] ?? 0;
    sums.set(key, sum);
  }
  return [...sums].sort(([left], [right]) => (left < right ? -1 : 1)).map(([, sum]) => sum);
}
