/** The filters and totals of a history. */

import { ApiError } from "./errors.js";
import type { ActionTotal, BlockSummary, EpochInfo } from "./models.js";
import type { NodeUrl } from "./node-url.js";
import { formatTopic, type TopicValue } from "./topics.js";
import { type ApiRequest, isUnsupported, type ReadOptions, type Transport, UNORDERED } from "./transport.js";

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
  // With further requests in every attempt, a round-robin proxy could give each page to the same node.
  const protocolVersions = new Map<number, number>();
  const options: ReadOptions<T> = {
    ...UNORDERED,
    getFirstHeight,
    async checkAnswer({ body, slot }, node) {
      // Only releases after 0.3.0 send a slot, and 0.2.0 refuses a topic.
      if (body instanceof ApiError || slot !== undefined || query.topic !== undefined) return;
      if (body.totals?.length) {
        // That release also counts a sponsored transaction as charged to its sender.
        if (body.totals.every((total) => "sponsored_us" in total)) return;
        throw createReleaseError(node);
      }
      const version =
        protocolVersions.get(body.height) ?? (await requestProtocolVersion(transport, node, body.height));
      protocolVersions.set(body.height, version);
      if (version === AMBIGUOUS_PROTOCOL_VERSION) throw createReleaseError(node);
    },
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

/**
 * Release 0.2.0 omits the transactions that an account has sponsored, and its pages look like those of 0.3.0. Only
 * this version allows both: version 1 has no sponsors, and that release applies no block of version 3.
 */
const AMBIGUOUS_PROTOCOL_VERSION = 2;

/** Returns the protocol version of the block at `height`, which does not depend on the node that a proxy selects. */
async function requestProtocolVersion(transport: Transport, node: NodeUrl, height: number): Promise<number> {
  const requestBody = async <T>(request: ApiRequest) => {
    const waitMs = transport.retryTimeoutMs / 2;
    const { body } = await transport.requestJson<T>(node, { ...request, waitMs });
    if (body instanceof ApiError) throw body;
    return body;
  };
  const { epoch } = await requestBody<BlockSummary>({
    path: `v1/blocks/${height}`,
    query: { receipts: "none" },
  });
  return (await requestBody<EpochInfo>({ path: `v1/epochs/${epoch}` })).protocol_version;
}

function createReleaseError(node: NodeUrl): ApiError {
  const message = `${node.href} may run release 0.2.0, which omits sponsored transactions; expected release 0.4.0, or 0.3.0 with protocol version 3`;
  return new ApiError({ code: "history_unavailable", message, retryable: false, details: {} });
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
