/** The filters and totals of a history. */

import { ApiError } from "./errors.js";
import type { ActionTotal, NodeStatus } from "./models.js";
import type { NodeUrl } from "./node-url.js";
import { formatTopic, type TopicValue } from "./topics.js";
import { type ApiResponse, isUnsupported, type ReadOptions, type Transport, UNORDERED } from "./transport.js";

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
  totals?: ActionTotal[];
}

export async function requestHistoryPage<T extends Page>(
  transport: Transport,
  path: string,
  { limit, cursor, ...filter }: HistoryFilter & PageOptions,
): Promise<T> {
  const query = { limit, cursor, ...createFilterQuery(filter) };
  const options: ReadOptions<T> = {
    ...UNORDERED,
    getFirstHeight,
    checkAnswer: (response, node) => checkTotalsRelease(transport, response, node),
    needsNewNode: (filter.event ?? filter.topic) !== undefined,
  };
  try {
    return await transport.requestAnyNode<T>({ path, query }, options);
  } catch (error) {
    // Release 0.3.0 takes a cursor only without the first page's block.
    const [, position, height] = /^(\d+-\d+)-(\d+)-\d+-[0-9a-f]{64}$/.exec(cursor ?? "") ?? [];
    if (position === undefined || !isUnsupported(error)) throw error;
    const page = await transport.requestAnyNode<T>({ path, query: { ...query, cursor: position } }, options);
    return { ...page, height: Number(height) };
  }
}

/** Nodes without this protocol version count a sponsored transaction as charged to its sender. */
const MIN_TOTALS_PROTOCOL_VERSION = 3;

/** Throws if `body` has the totals of a node before release 0.3.0. */
async function checkTotalsRelease(
  transport: Transport,
  { body, slot }: ApiResponse<Page>,
  node: NodeUrl,
): Promise<void> {
  if (body instanceof ApiError || !body.totals || slot !== undefined) return;
  let isOldRelease = body.totals.some((total) => !("sponsored_us" in total));
  // An empty page does not show its release, and such a node omits what a sponsor has paid.
  if (body.totals.length === 0) {
    const request = { path: "v1/status", waitMs: transport.retryTimeoutMs / 2 };
    const status = (await transport.requestJson<NodeStatus>(node, request)).body;
    if (status instanceof ApiError) throw status;
    isOldRelease = status.max_protocol_version < MIN_TOTALS_PROTOCOL_VERSION;
  }
  if (!isOldRelease) return;
  const message = `totals need release 0.3.0 or later, but ${node.href} runs an earlier one`;
  throw new ApiError({ code: "history_unavailable", message, retryable: false, details: {} });
}

function createFilterQuery({ from, to, contract, action, event, topic }: HistoryFilter) {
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
