import { hex } from "@scure/base";

import { mergeDefaults, removeAppendedFields, removeAppendedValues } from "./abi/appended-fields.js";
import { encodeRowKey, encodeValue, parseKeyParts } from "./abi/encode.js";
import { formatJson, parseValue } from "./abi/parse.js";
import {
  type Abi,
  type AbiRecord,
  type AbiTable,
  type AbiTuple,
  type AbiType,
  type AbiValue,
  createStructType,
  type Declaration,
  type DeclaredName,
  getDeclaration,
  SECTIONS,
} from "./abi/schema.js";
import { listCalls } from "./calls.js";
import type { Client } from "./client.js";
import type { DeploymentCache } from "./deployments.js";
import { AbiError, ApiError, ExecutionError, UndecodableResultError } from "./errors.js";
import type { Signer } from "./keys.js";
import type { Action, EventReceipt, FailedCall, Proof, Receipt } from "./models.js";
import type { SendOptions } from "./planner.js";
import { type StateRootSource, verifyRowProof } from "./proof.js";
import { checkRange } from "./ranges.js";
import { type IdentifiedRow, type RowUpdate, type RowView, watchRows } from "./row-watch.js";
import { createBranchError, type SubscriptionOptions } from "./subscription.js";
import { listTickets, type SettlementOptions, type Ticket } from "./tickets.js";
import { formatTopic, type TopicValue } from "./topics.js";
import { type ReadHeight, type Transport, UNORDERED } from "./transport.js";

const MAX_PAGE_SIZE = 1_000;

type ActionName<A extends Abi> = DeclaredName<A, "actions">;
type ViewName<A extends Abi> = Abi extends A
  ? string
  : Extract<A["actions"][number], { is_view: true }>["name"];
type TableName<A extends Abi> = DeclaredName<A, "tables">;
type EventName<A extends Abi> = DeclaredName<A, "events">;
type KeyInput<A extends Abi, Name> = AbiTuple<Declaration<A, "tables", Name>["key"], bigint | number>;

export type ActionArgs<A extends Abi, Name> = AbiRecord<
  Declaration<A, "actions", Name>["args"],
  bigint | number
>;
export type ActionResult<A extends Abi, Name> = AbiValue<Declaration<A, "actions", Name>["returns"]>;
export type RowValue<A extends Abi, Name> = AbiValue<Declaration<A, "tables", Name>["value"]>;
export type EventData<A extends Abi, Name> = AbiRecord<Declaration<A, "events", Name>["fields"]>;

export interface Row<A extends Abi, Name> {
  key: AbiTuple<Declaration<A, "tables", Name>["key"]>;
  value: RowValue<A, Name>;
}

export interface RowRange<A extends Abi, Name> extends ReadHeight {
  /** The leading key parts. */
  prefix?: Partial<KeyInput<A, Name>>;
  /** Starts after this key, which does not have to exist. */
  after?: KeyInput<A, Name> | undefined;
  /** The maximum number of rows. By default there is none. */
  limit?: number;
  /** Yields the rows from the greatest key down. */
  reverse?: boolean;
}

/** Selects a whole table by default. It may select at most 100,000 rows. */
export interface RowQuery<A extends Abi, Name> extends Pick<
  RowRange<A, Name>,
  "prefix" | "limit" | "reverse"
> {
  /** One row, in place of `prefix`. */
  key?: KeyInput<A, Name>;
  /** Ends the iteration with the signal's reason. */
  signal?: AbortSignal;
}

interface UntypedRange extends ReadHeight {
  prefix?: unknown;
  after?: unknown;
  limit?: number | undefined;
  reverse?: boolean | undefined;
}

interface JsonRow {
  key: unknown;
  value: unknown;
  value_hex?: string;
}

interface RowPage {
  height: number;
  rows: JsonRow[];
  next_cursor: string | null;
}

/** A deployed contract, from {@link Client.loadContract}. */
export class Contract<A extends Abi = Abi> {
  readonly name: string;
  readonly abi: A;
  readonly #client: Client;
  readonly #transport: Transport;
  readonly #deployments: DeploymentCache;

  constructor(client: Client, transport: Transport, deployments: DeploymentCache, name: string, abi: A) {
    this.#client = client;
    this.#transport = transport;
    this.#deployments = deployments;
    this.name = name;
    this.abi = abi;
  }

  /** Checks and encodes `args`, for {@link Client.simulateAction} or {@link Client.signAction}. */
  createAction<Name extends ActionName<A>>(action: Name, args: ActionArgs<A, Name>): Action {
    const type: AbiType = createStructType(action, getDeclaration(this.abi, "actions", action).args);
    return {
      contract: this.name,
      action,
      args: parseValue(type, args, "args"),
      encodedArgs: encodeValue(type, args),
      isEncodedFromAbi: true,
    };
  }

  /**
   * Sends an action and waits until it is final. Throws unless it was executed. If `failedCalls` is not
   * empty, the action and its draw stand, but those calls after the draw, such as a payout, had no effect.
   */
  async callAction<Name extends ActionName<A>>(
    signer: Signer,
    action: Name,
    args: ActionArgs<A, Name>,
    options?: SendOptions,
  ): Promise<{ value: ActionResult<A, Name>; receipt: Receipt; failedCalls: FailedCall[] }> {
    const receipt = await this.#client.sendAction(signer, this.createAction(action, args), options);
    return { value: this.getReturnValue(receipt, action), receipt, failedCalls: receipt.failed_calls ?? [] };
  }

  /**
   * Waits until the chain has run `action` for the first such ticket of the final `commit`, and returns its
   * result as {@link callAction} does. Throws unless the settlement was executed.
   */
  async waitForSettlement<Name extends ActionName<A>>(
    commit: Receipt,
    action: Name,
    options?: SettlementOptions,
  ): Promise<{ value: ActionResult<A, Name>; receipt: Receipt; failedCalls: FailedCall[] }> {
    const isSelected = ({ contract, action: name }: Ticket) => contract === this.name && name === action;
    const events = commit.events.filter((event) => listTickets({ events: [event] }).some(isSelected));
    const [receipt] = await this.#client.waitForSettlements(
      { id: commit.id, events: events.slice(0, 1) },
      options,
    );
    if (!receipt) throw new AbiError(`transaction ${commit.id} has no ticket for ${this.name}.${action}`);
    if (receipt.outcome !== "executed") throw new ExecutionError(receipt, true);
    return { value: this.getReturnValue(receipt, action), receipt, failedCalls: receipt.failed_calls ?? [] };
  }

  /** Runs a view on a node's final state. It needs no sender and costs nothing. */
  async callView<Name extends ViewName<A>>(
    view: Name,
    args: ActionArgs<A, Name>,
  ): Promise<ActionResult<A, Name>> {
    if (!getDeclaration(this.abi, "actions", view).is_view)
      throw new AbiError(`expected a view, got the action ${view}`);
    const body = { contract: this.name, action: view, args: this.createAction(view, args).args };
    const receipt = await this.#transport.requestAnyNode<Receipt>({ path: "v1/simulate", body });
    if (receipt.outcome !== "executed") throw new ExecutionError(receipt, false);
    const { returns } = getDeclaration(this.abi, "actions", view);
    return parseField(returns, receipt.return_value, receipt.return_value_hex, view) as ActionResult<A, Name>;
  }

  /** Decodes the return value in `receipt`, which has an executed call of `action`: the last such call, or that at `callIndex`. */
  getReturnValue<Name extends ActionName<A>>(
    receipt: Receipt,
    action: Name,
    callIndex?: number,
  ): ActionResult<A, Name> {
    const { returns } = getDeclaration(this.abi, "actions", action);
    const call = listCalls(receipt).findLast(
      (entry, index) =>
        entry.contract === this.name && entry.action === action && index === (callIndex ?? index),
    );
    if (!call) throw new RangeError(`transaction ${receipt.id} has no such call of ${this.name}.${action}`);
    try {
      const { return_value, return_value_hex } = call;
      return parseField(returns, return_value, return_value_hex, "return_value") as ActionResult<A, Name>;
    } catch (cause) {
      throw new UndecodableResultError(receipt, { cause });
    }
  }

  /** Returns the data of this contract's events `event` in `receipt`, or only of those that have `topic`. */
  getEvents<Name extends EventName<A>>(
    receipt: Pick<Receipt, "height" | "events">,
    event: Name,
    topic?: TopicValue,
  ): EventData<A, Name>[] {
    const type = createStructType(event, getDeclaration(this.abi, "events", event).fields);
    const topicText = formatTopic(topic);
    return receipt.events
      .filter(({ contract, name }) => contract === this.name && name === event)
      .filter((candidate) => topicText === undefined || candidate.topics.includes(topicText))
      .map(
        ({ data, data_hex }) =>
          parseField(type, data, data_hex, `${event} at height ${receipt.height}`) as EventData<A, Name>,
      );
  }

  /** Yields each final `event` once and in order, across node failures. */
  async *subscribeEvents<Name extends EventName<A>>(
    event: Name,
    options: SubscriptionOptions & { sender?: string; topic?: TopicValue } = {},
  ): AsyncGenerator<{ data: EventData<A, Name>; receipt: Receipt }> {
    getDeclaration(this.abi, "events", event);
    for await (const block of this.#client.subscribeBlocks({ ...options, contract: this.name, event })) {
      for (const receipt of block.transactions)
        for (const data of this.getEvents(receipt, event, options.topic)) yield { data, receipt };
    }
  }

  /** Like {@link subscribeEvents}, but the node sends only the matching events instead of whole receipts. */
  async *subscribeMatchingEvents<Name extends EventName<A>>(
    event: Name,
    options: SubscriptionOptions & { sender?: string; topic?: TopicValue } = {},
  ): AsyncGenerator<{ data: EventData<A, Name>; receipt: EventReceipt & Pick<Receipt, "slot"> }> {
    getDeclaration(this.abi, "events", event);
    const blocks = this.#client.subscribeMatchingEvents({ ...options, contract: this.name, event });
    for await (const { slot, transactions } of blocks) {
      for (const receipt of transactions)
        for (const data of this.getEvents(receipt, event)) yield { data, receipt: { ...receipt, slot } };
    }
  }

  /** Returns the value of the row whose key parts are `key`, or undefined if there is none. */
  async getRow<Name extends TableName<A>>(
    tableName: Name,
    key: KeyInput<A, Name>,
    { height }: ReadHeight = {},
  ): Promise<RowValue<A, Name> | undefined> {
    checkRange("count", { height });
    const table = getDeclaration(this.abi, "tables", tableName);
    const row = await this.#requestRow(table, key, false, height);
    return "value" in row ? (parseRowValue(table, row) as RowValue<A, Name>) : undefined;
  }

  /** Like {@link getRow}, but proves the value or its absence against the root from `getStateRoot`. */
  async getProvenRow<Name extends TableName<A>>(
    tableName: Name,
    key: KeyInput<A, Name>,
    getStateRoot: StateRootSource,
  ): Promise<RowValue<A, Name> | undefined> {
    const table = getDeclaration(this.abi, "tables", tableName);
    return this.#transport.order.runRead(async (reportHeight) => {
      const { height, proof } = await this.#requestRow(table, key, true);
      reportHeight(height);
      // Unlike the node's JSON, proven bytes have no field names that would reveal an upgrade.
      const { abi } = await this.#deployments.loadDeployment(this.name, UNORDERED);
      checkCompatibility(this.name, { ...this.abi, actions: [], tables: [table], events: [] }, abi);
      const deployed = getDeclaration(abi, "tables", tableName);
      const layout = { ...this.abi, defaults: mergeDefaults(this.abi, abi, table) };
      const row = verifyRowProof(await getStateRoot(height), this.name, deployed, key, proof, layout);
      return removeAppendedValues(row, table) as RowValue<A, Name> | undefined;
    });
  }

  /** Yields rows in key order. Without `height`, each page of 1,000 is read at the then final height. */
  async *scanRows<Name extends TableName<A>>(
    tableName: Name,
    range: RowRange<A, Name> = {},
  ): AsyncGenerator<Row<A, Name>> {
    checkRange("bound", { limit: range.limit });
    checkRange("count", { height: range.height });
    const table = getDeclaration(this.abi, "tables", tableName);
    for await (const page of this.#readPages(table, range))
      for (const row of page.rows) yield parseRow(table, row) as Row<A, Name>;
  }

  /**
   * Yields the rows that `query` selects, and again after each final block that changes them, across node
   * failures, upgrades and recoveries. A consumer that falls minutes behind skips to the newest rows.
   */
  async *watchRows<Name extends TableName<A>>(
    tableName: Name,
    { key, prefix = key, limit, reverse, signal }: RowQuery<A, Name> = {},
  ): AsyncGenerator<RowView<Row<A, Name>>> {
    checkRange("bound", { limit });
    if (key && prefix !== key) throw new RangeError("expected only one of key and prefix");
    const table = getDeclaration(this.abi, "tables", tableName);
    const parts: unknown = JSON.parse(formatJson(parseKeyParts(table, prefix ?? [], key !== undefined)));
    const source = {
      query: {
        ...{ contract: this.name, table: table.name, [key ? "key" : "prefix"]: parts, reverse },
        limit: limit === Infinity ? undefined : limit,
      },
      parseRow: (row: JsonRow) => parseRow(table, row) as Row<A, Name>,
      readSnapshot: () => this.#readSnapshot(table, { prefix, limit, reverse }),
    };
    yield* watchRows(this.#transport, source, signal);
  }

  /** Reads over HTTP what a subscription to `range` starts with. */
  async #readSnapshot(table: AbiTable, range: UntypedRange): Promise<RowUpdate> {
    const idOffset = encodeRowKey(table, [], false, this.abi).length;
    const rows: IdentifiedRow[] = [];
    const pinnedRange = { ...range };
    for await (const page of this.#readPages(table, pinnedRange)) {
      pinnedRange.height ??= page.height;
      for (const row of page.rows) {
        const rowKey = encodeRowKey(table, parseRowKey(table, row), true, this.abi);
        rows.push({ ...row, id: hex.encode(rowKey.subarray(idOffset)) });
      }
    }
    if (range.reverse) rows.reverse();
    const incarnation = this.#transport.getIncarnation();
    return { height: pinnedRange.height ?? 0, incarnation, is_snapshot: true, rows, removed: [] };
  }

  /** `range.height` is read again for each page. */
  async *#readPages(table: AbiTable, range: UntypedRange): AsyncGenerator<RowPage> {
    const { prefix = [], after, limit = Infinity, reverse = false } = range;
    const prefixText = formatKeyParts(table, parseKeyParts(table, prefix, false));
    let cursor = after === undefined ? undefined : hex.encode(encodeRowKey(table, after, true, this.abi));
    const prefixHex = hex.encode(encodeRowKey(table, prefix, false, this.abi));
    // A node refuses a cursor outside the prefix. Such a key precedes or follows all of its rows.
    if (cursor && !cursor.startsWith(prefixHex)) {
      if (cursor < prefixHex === reverse) return;
      cursor = undefined;
    }
    let incarnation: number | undefined;
    for (let remainingCount = limit; remainingCount > 0;) {
      const { height } = range;
      const query = { prefix: prefixText, cursor, limit: Math.min(remainingCount, MAX_PAGE_SIZE), height };
      const page: RowPage = await this.#transport.requestAnyNode(
        { path: this.#getRowsPath(table), query: { ...query, reverse: reverse || undefined } },
        { isOrdered: height === undefined },
      );
      // A recovery gives the height to another block.
      incarnation ??= this.#transport.getIncarnation();
      if (height !== undefined && incarnation !== this.#transport.getIncarnation())
        throw createBranchError(height);
      yield page;
      if (page.next_cursor === null) return;
      [cursor, remainingCount] = [page.next_cursor, remainingCount - page.rows.length];
    }
  }

  async #requestRow(table: AbiTable, key: unknown, proof: boolean, height?: number) {
    type RowResponse = Partial<JsonRow> & { height: number; proof: Proof };
    const path = `${this.#getRowsPath(table)}/${encodeURIComponent(formatKeyParts(table, parseKeyParts(table, key, true)))}`;
    try {
      return await this.#transport.requestAnyNode<RowResponse>(
        { path, query: { proof, height } },
        { isOrdered: !proof && height === undefined },
      );
    } catch (error) {
      if (error instanceof ApiError && error.code === "unknown_row") return error.details as RowResponse;
      throw error;
    }
  }

  #getRowsPath(table: AbiTable): string {
    return `v1/contracts/${this.name}/tables/${table.name}/rows`;
  }
}

/** Throws unless `deployed` has every action, table and event of `expected`, unchanged but for appended fields of rows. */
export function checkCompatibility(contract: string, expected: Abi, deployed: Abi): void {
  for (const section of SECTIONS) {
    for (const declaration of expected[section]) {
      let actual = deployed[section].find(({ name }) => name === declaration.name);
      if (actual && "key" in actual && "key" in declaration)
        actual = removeAppendedFields(deployed, actual, declaration);
      const isHashed = (abi: Abi) =>
        section === "tables" && (abi.hashed_tables ?? []).includes(declaration.name);
      if (formatSorted(actual) !== formatSorted(declaration) || isHashed(expected) !== isHashed(deployed)) {
        throw new AbiError(
          `the deployed ABI differs in ${section}.${declaration.name}; run \`meterchain contract query ${contract} --typescript\` again`,
        );
      }
    }
  }
}

function formatSorted(declaration: unknown): string {
  return JSON.stringify(declaration, (_, value: unknown) =>
    value && typeof value === "object"
      ? Object.fromEntries(Object.entries(value).sort(([left], [right]) => (left < right ? -1 : 1)))
      : value,
  );
}

function parseRow(table: AbiTable, row: JsonRow): { key: unknown; value: unknown } {
  return { key: parseRowKey(table, row), value: parseRowValue(table, row) };
}

function parseRowKey(table: AbiTable, { key }: JsonRow): unknown[] {
  return parseKeyParts(table, table.key.length === 1 ? [key] : key, true);
}

function parseRowValue(table: AbiTable, { value, value_hex }: Partial<JsonRow>): unknown {
  return parseField(table.value, removeAppendedValues(value, table), value_hex, table.name);
}

/** A node sends `undecodedHex` beside a null `value` if the bytes do not match the ABI. */
function parseField(type: AbiType, value: unknown, undecodedHex: string | undefined, path: string): unknown {
  if (undecodedHex !== undefined)
    throw new AbiError(`${path}: the stored bytes do not match the contract's ABI`);
  return parseValue(type, value, path);
}

function formatKeyParts(table: AbiTable, parts: unknown[]): string {
  // Only a string can contain a comma, and a path segment cannot be empty.
  if (table.key.includes("string") || table.key.length === 0) return formatJson(parts);
  return parts.map((part) => (part instanceof Uint8Array ? hex.encode(part) : String(part))).join(",");
}
