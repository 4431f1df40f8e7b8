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
import type { Client } from "./client.js";
import type { DeploymentCache } from "./deployments.js";
import { AbiError, ApiError, ExecutionError, UndecodableResultError } from "./errors.js";
import type { Signer } from "./keys.js";
import type { Action, FailedCall, Proof, Receipt } from "./models.js";
import type { SendOptions } from "./planner.js";
import { type StateRootSource, verifyRowProof } from "./proof.js";
import { checkRange } from "./ranges.js";
import type { SubscriptionOptions } from "./subscription.js";
import { formatTopic, type TopicValue } from "./topics.js";
import { type Transport, UNORDERED } from "./transport.js";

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

export interface RowRange<A extends Abi, Name> {
  /** The leading key parts. */
  prefix?: Partial<KeyInput<A, Name>>;
  /** Starts after this key, which does not have to exist. */
  after?: KeyInput<A, Name> | undefined;
  /** The maximum number of rows. By default there is none. */
  limit?: number;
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

  /** Decodes the return value in `receipt`, which is of an executed call of `action`. */
  getReturnValue<Name extends ActionName<A>>(receipt: Receipt, action: Name): ActionResult<A, Name> {
    const { returns } = getDeclaration(this.abi, "actions", action);
    try {
      const { return_value, return_value_hex } = receipt;
      return parseField(returns, return_value, return_value_hex, "return_value") as ActionResult<A, Name>;
    } catch (cause) {
      throw new UndecodableResultError(receipt, { cause });
    }
  }

  /** Returns the data of this contract's events `event` in `receipt`, or only of those that have `topic`. */
  getEvents<Name extends EventName<A>>(
    receipt: Receipt,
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

  /** Returns the value of the row whose key parts are `key`, or undefined if there is none. */
  async getRow<Name extends TableName<A>>(
    tableName: Name,
    key: KeyInput<A, Name>,
  ): Promise<RowValue<A, Name> | undefined> {
    const table = getDeclaration(this.abi, "tables", tableName);
    const row = await this.#requestRow(table, key, false);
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

  /** Yields rows in key order. Each page of 1,000 is read at the then final height. */
  async *scanRows<Name extends TableName<A>>(
    tableName: Name,
    { prefix, after, limit = Infinity }: RowRange<A, Name> = {},
  ): AsyncGenerator<Row<A, Name>> {
    checkRange("bound", { limit });
    const table = getDeclaration(this.abi, "tables", tableName);
    const prefixText = formatKeyParts(table, parseKeyParts(table, prefix ?? [], false));
    let cursor: string | null | undefined = after && hex.encode(encodeRowKey(table, after, true, this.abi));
    const prefixHex = hex.encode(encodeRowKey(table, prefix ?? [], false, this.abi));
    // A node refuses a cursor outside the prefix. Such a key precedes or follows all of its rows.
    if (cursor && !cursor.startsWith(prefixHex)) cursor = cursor < prefixHex ? undefined : null;
    for (let remainingCount = limit; remainingCount > 0 && cursor !== null;) {
      const query = { prefix: prefixText, cursor, limit: Math.min(remainingCount, MAX_PAGE_SIZE) };
      const page: RowPage = await this.#transport.requestAnyNode({ path: this.#getRowsPath(table), query });
      for (const row of page.rows) {
        const key = parseKeyParts(table, table.key.length === 1 ? [row.key] : row.key, true);
        yield { key, value: parseRowValue(table, row) } as Row<A, Name>;
      }
      remainingCount -= page.rows.length;
      cursor = page.next_cursor;
    }
  }

  async #requestRow(table: AbiTable, key: unknown, proof: boolean) {
    type RowResponse = Partial<JsonRow> & { height: number; proof: Proof };
    const path = `${this.#getRowsPath(table)}/${encodeURIComponent(formatKeyParts(table, parseKeyParts(table, key, true)))}`;
    try {
      return await this.#transport.requestAnyNode<RowResponse>(
        { path, query: { proof } },
        { isOrdered: !proof },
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
