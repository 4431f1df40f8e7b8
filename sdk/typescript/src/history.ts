/** The filters and totals of a history. */

import type { ActionTotal } from "./models.js";
import { checkRange } from "./ranges.js";
import { formatTopic, type TopicValue } from "./topics.js";
import { type Transport, UNORDERED } from "./transport.js";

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

interface Page {
  height: number;
  first_height: number;
  next_cursor: string | null;
}

export async function requestHistoryPage<T extends Page>(
  transport: Transport,
  path: string,
  { limit, cursor, ...filter }: HistoryFilter & PageOptions,
): Promise<T> {
  checkRange("count", { limit });
  const query = { limit, cursor, ...createFilterQuery(filter) };
  return transport.requestAnyNode<T>({ path, query }, { ...UNORDERED, getFirstHeight });
}

function createFilterQuery({ from, to, contract, action, event, topic }: HistoryFilter) {
  const convertTime = (name: string, time: Date | undefined) => {
    if (Number.isNaN(time?.getTime())) throw new RangeError(`${name}: expected a valid Date`);
    // No block precedes 1970.
    return time && BigInt(Math.max(0, time.getTime())) * 1_000n;
  };
  return {
    from_time_us: convertTime("from", from),
    to_time_us: convertTime("to", to),
    contract,
    action,
    event,
    topic: formatTopic(topic),
  };
}

/** Only the last page of a history can lack anything. */
function getFirstHeight(page: Page): number {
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

/** Returns one total for each sequence of calls, ordered by contract, action and leading calls. */
export function mergeTotals(totals: ActionTotal[]): ActionTotal[] {
  const sums = new Map<string, ActionTotal>();
  for (const total of totals) {
    const key = [total, ...(total.leading_calls ?? [])]
      .flatMap(({ contract, action }) => [contract, action])
      .join(" ");
    const sum = { ...total };
    for (const field of SUMMED_FIELDS) sum[field] += sums.get(key)?.[field] ?? 0;
    sums.set(key, sum);
  }
  return [...sums].sort(([left], [right]) => (left < right ? -1 : 1)).map(([, sum]) => sum);
}
