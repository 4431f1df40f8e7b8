/** The rows of a query, kept current from any node; see `docs/reference/websocket.md`. */

import type { components } from "./api-types.js";
import { ApiError } from "./errors.js";
import type { NodeSocket } from "./socket.js";
import { sleep } from "./timers.js";
import { isNodeSpecific, type Transport } from "./transport.js";

/** Without a socket, the rows are read again after this long. */
const POLL_INTERVAL_MS = 1_000;

export type RowUpdate = Omit<components["schemas"]["RowUpdate"], "subscription">;
export type IdentifiedRow = RowUpdate["rows"][number];

/** The rows of a query after one final block. No later view changes its arrays. */
export interface RowView<R> {
  height: number;
  /** The number of the latest recovery, or 0. When it rises, `height` can fall. */
  incarnation: number;
  /** In the query's order. */
  rows: readonly R[];
  /** The rows that are new or differ from those of the previous view. */
  changed: R[];
  /** The rows of the previous view that were deleted, or have left the `limit`. */
  removed: R[];
  /** Whether it is not the result of a single block: the first view, or one after blocks were skipped. */
  isSnapshot: boolean;
  /** Set while an upgrade rebuilds the index. `rows` are then the last known ones, and the next view is a snapshot. */
  pauseReason?: ApiError;
}

export interface RowSource<R> {
  /** The fields of `subscribe_rows`. */
  query: { contract: string; table: string; reverse?: boolean | undefined } & Record<string, unknown>;
  parseRow: (row: IdentifiedRow) => R;
  /** Reads the rows over HTTP. */
  readSnapshot: () => Promise<RowUpdate>;
}

type Position = Pick<RowUpdate, "height" | "incarnation">;

/** Yields the rows at one height, and then after each final block that changes them. */
export async function* watchRows<R>(
  transport: Transport,
  source: RowSource<R>,
  signal: AbortSignal | undefined,
): AsyncGenerator<RowView<R>> {
  const table = new RowTable(source);
  let view: RowView<R> | undefined;
  for await (const item of streamUpdates(transport, source, signal)) {
    const previous = view;
    if (item instanceof ApiError) {
      if (previous?.pauseReason) continue;
      view = {
        ...(previous ?? { height: 0, incarnation: transport.getIncarnation(), rows: [] }),
        ...{ changed: [], removed: [], isSnapshot: false, pauseReason: item },
      };
    } else {
      view = table.applyUpdate(item);
      const isRepeated = view.incarnation === previous?.incarnation && !previous.pauseReason;
      if (isRepeated && view.changed.length + view.removed.length === 0) continue;
      await transport.acceptBlock(view);
    }
    signal?.throwIfAborted();
    yield view;
  }
}

/** Yields each update after the previous one, or the reason of a pause. It retries for as long as it takes. */
async function* streamUpdates(
  transport: Transport,
  { query, readSnapshot }: RowSource<unknown>,
  signal: AbortSignal | undefined,
): AsyncGenerator<RowUpdate | ApiError> {
  const backlog = { timeoutCount: 0 };
  let position: Position | undefined;
  /** Set after a node has refused the subscription but kept its socket, so that one read replaces it. */
  let refusingSocket: NodeSocket | undefined;
  for (let failureCount = 0; ;) {
    signal?.throwIfAborted();
    const openSocket = await transport.sockets.getSocket();
    const socket = openSocket?.hasRowSubscriptions && openSocket !== refusingSocket ? openSocket : undefined;
    refusingSocket = undefined;
    try {
      if (!socket) {
        const snapshot = await readSnapshot();
        // A stale node's answer can be older.
        if (snapshot.incarnation !== position?.incarnation || snapshot.height >= position.height)
          yield (position = snapshot);
        failureCount = 0;
        await sleep(POLL_INTERVAL_MS);
        continue;
      }
      const request = { ...query, after_height: position?.height, incarnation: position?.incarnation };
      socket.requireHeight(transport.getMinimumHeight());
      for await (const item of socket.subscribeRows(request, backlog, signal)) {
        if ("next_height" in item) {
          if (position) position = { ...position, height: Math.max(position.height, item.next_height - 1) };
          continue;
        }
        if (!(item instanceof ApiError)) transport.checkIncarnation(socket.node, item.incarnation);
        [position, failureCount] = [item instanceof ApiError ? undefined : item, 0];
        yield item;
      }
      continue;
    } catch (error) {
      signal?.throwIfAborted();
      if (error instanceof ApiError && error.code === "index_incomplete") {
        position = undefined;
        yield error;
        await sleep(POLL_INTERVAL_MS);
        continue;
      }
      // A recovery can interrupt the pages of a snapshot.
      if (error instanceof ApiError && error.code === "branch_abandoned") continue;
      // A node of release 0.4.0 cannot list in reverse, so the rows wait for an upgraded one.
      if (!socket && error instanceof ApiError && error.message.includes("unknown field `reverse`"))
        transport.skipNode(transport.getCurrentNode());
      else if (!isNodeSpecific(error)) throw error;
    }
    // Most players of a dead node are idle. Their handshakes would delay those who wait for a receipt.
    if (socket?.remoteCloseReason === "failure") await sleep(Math.random() * transport.responseTimeoutMs);
    if (socket && !socket.isClosed) refusingSocket = socket;
    await transport.waitBeforeRetry(++failureCount);
  }
}

interface Entry<R> {
  json: IdentifiedRow;
  row: R;
}

/** Applies updates in time linear in the number of rows, and parses only the rows that have changed. */
class RowTable<R> {
  readonly #source: RowSource<R>;
  /** In the order of their ids. */
  #entries: Entry<R>[] = [];

  constructor(source: RowSource<R>) {
    this.#source = source;
  }

  applyUpdate({ height, incarnation, is_snapshot, rows, removed: removedIds }: RowUpdate): RowView<R> {
    const [entries, changed, removed]: [Entry<R>[], R[], R[]] = [[], [], []];
    const removedIdSet = new Set(removedIds);
    let index = 0;
    /** Passes the previous entries before `id`, which the update does not list. */
    const passEntries = (id?: string) => {
      for (let entry; (entry = this.#entries[index]) && (id === undefined || entry.json.id < id); index++) {
        if (is_snapshot || removedIdSet.has(entry.json.id)) removed.push(entry.row);
        else entries.push(entry);
      }
    };
    for (const json of rows) {
      passEntries(json.id);
      const previous = this.#entries[index]?.json.id === json.id ? this.#entries[index++] : undefined;
      if (previous && is_snapshot && isSameValue(previous.json, json)) entries.push(previous);
      else {
        const row = this.#source.parseRow(json);
        entries.push({ json, row });
        changed.push(row);
      }
    }
    passEntries();
    this.#entries = entries;
    const orderedRows = entries.map(({ row }) => row);
    if (this.#source.query.reverse) for (const list of [orderedRows, changed, removed]) list.reverse();
    return { height, incarnation, rows: orderedRows, changed, removed, isSnapshot: is_snapshot };
  }
}

function isSameValue(left: IdentifiedRow, right: IdentifiedRow): boolean {
  return left.value_hex === right.value_hex && JSON.stringify(left.value) === JSON.stringify(right.value);
}
