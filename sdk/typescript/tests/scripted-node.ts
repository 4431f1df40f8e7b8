/** A node's HTTP API in memory, for tests on a fake clock. */

import {
  type Abi,
  Client,
  type ClientOptions,
  decodeTransaction,
  type PendingTransaction,
  SecretKey,
} from "@meterchain/client";
import { vi } from "vitest";

/** On the fake clock. */
const MAX_OPERATION_MS = 600_000;

export const CHAIN_ID = "aa".repeat(32);
export const PLAYER = { account: "alice", keys: [SecretKey.generate()] };

export function createAbi(variants: string[]): Abi {
  const type = { enum: { name: "Move", variants } };
  const actions = [{ name: "play", args: [{ name: "move", type }], returns: "unit" }] as const;
  return {
    version: 1,
    actions,
    tables: [{ name: "moves", key: ["name"], value: type }],
    events: [],
    errors: [],
  };
}

export function createError(code: string, retryable = false) {
  return { error: { code, message: code, retryable, details: {} } };
}

export const REFUSED = { status: "refused", ...createError("allowance_exceeded") };
export const EXECUTED = {
  status: "final",
  receipt: { outcome: "executed", height: 100, slot: 100, charged_us: 0, inputs: [], return_value: null },
};

/** A node whose slot equals its height. */
export class ScriptedNode {
  chainId = CHAIN_ID;
  height = 100;
  incarnation = 0;
  epoch = 0;
  /** These replace fields of every read's answer. */
  fields: object = {};
  firstHeight = 0;
  isStale = false;
  isDown = false;
  hasHeaders = true;
  protocolVersion = 1;
  /** A transaction with a higher `max_cpu_us` is refused as `pending_limit`. */
  unreservedUs = Infinity;
  /** The available allowance of each account. The default exceeds any limit. */
  allowancesUs: Record<string, number> = {};
  /** Runs when a transaction arrives. */
  onSubmission: (() => void) | undefined;
  versions = [{ activation_slot: 0, abi: createAbi(["attack", "heal"]) }];
  /** The status of every transaction. One with only `error` fails the whole request. */
  result: object = { status: "pending" };
  /** The exceptions to `result`, by a transaction's id for a read and by its bytes for a submission. */
  readonly results = new Map<string | undefined, object>();
  /** Returns a body that replaces the usual one. */
  overrideBody: ((url: URL) => object | undefined) | undefined;
  readonly submissions: string[] = [];

  constructor(fields: Partial<ScriptedNode> = {}) {
    Object.assign(this, fields);
  }

  createResponse(url: URL, init: RequestInit): Response {
    if (this.isDown) throw new TypeError("connection refused");
    const body = this.overrideBody?.(url) ?? this.#createBody(url, init);
    const headers = {
      "meterchain-chain-id": this.chainId,
      "meterchain-height": String(this.height),
      "meterchain-incarnation": String(this.incarnation),
      "meterchain-epoch": String(this.epoch),
      "meterchain-stale": String(this.isStale),
      "meterchain-age-ms": "0",
    };
    if (url.pathname === "/v1/stream" && !("error" in body))
      return new Response(`event: block\ndata: ${JSON.stringify(body)}\n\n`, { headers });
    return Response.json(body, {
      status: "error" in body ? 503 : 200,
      headers: this.hasHeaders ? headers : {},
    });
  }

  #createBody({ pathname, searchParams }: URL, init: RequestInit): object {
    const { height, versions } = this;
    if (pathname === "/v1/transactions") {
      this.submissions.push(...(JSON.parse(init.body as string) as { transactions: string[] }).transactions);
      this.onSubmission?.();
      const result = this.results.get(this.submissions.at(-1));
      if (result) return { results: [result] };
      const { max_cpu_us, expiry_slot } = decodeTransaction({ transaction: this.submissions.at(-1) ?? "" });
      if ((this.result === EXECUTED || this.result === REFUSED) && expiry_slot < height)
        return { results: [{ status: "expired" }] };
      if (max_cpu_us > this.unreservedUs)
        return { results: [{ status: "refused", ...createError("pending_limit", true) }] };
      return "status" in this.result ? { results: [this.result] } : this.result;
    }
    if (pathname.startsWith("/v1/transactions/"))
      return (
        this.results.get(pathname.split("/")[3]) ??
        (this.result === REFUSED ? { status: "unknown" } : this.result)
      );
    if (pathname === `/v1/blocks/${height}` && searchParams.get("receipts") === "none")
      return { height, epoch: this.epoch };
    if (pathname === "/v1/blocks")
      return { first_height: this.firstHeight, blocks: [{ height, slot: height }] };
    if (pathname.startsWith("/v1/blocks/")) return { height: ++this.height, transactions: [] };
    if (pathname.endsWith("/abi"))
      return versions.findLast((version) => version.activation_slot <= height)?.abi ?? {};
    if (pathname.endsWith("/nobody")) return createError("unknown_account");
    const createUsage = (available_us = 1e12) => ({
      allowance_us: 0,
      used_us: 0,
      scaled_usage: 0,
      available_us,
    });
    return {
      ...{
        chain_id: this.chainId,
        epoch: this.epoch,
        parameters: { slot_duration_us: 500_000, max_lifetime_slots: 600, max_transaction_cpu_us: 200_000 },
        protocol_version: this.protocolVersion,
      },
      ...{
        height,
        slot: height,
        final_height: height,
        final_slot: height,
        ready: true,
        pending_bill_us: "0",
      },
      ...{ versions, outcome: "executed", inputs: [], warnings: [], suggested_max_cpu_us: 100 },
      cpu: createUsage(this.allowancesUs[pathname.replace("/v1/accounts/", "")]),
      ...{
        threshold: 1,
        ...{ revocation_count: 0, recovery_count: 0, revoked_key_count: 0, revoked_keys: [] },
        keys: PLAYER.keys.map(({ publicKey }) => ({ public_key: publicKey, scope: "full" })),
      },
      ...{ sponsored_cpu: createUsage(), storage_quota_bytes: 0 },
      sponsorship: { contract: "game", player_allowance_us: 0 },
      ...{ transactions: [], next_cursor: null, first_height: this.firstHeight },
      ...this.fields,
    };
  }
}

export function createClient(nodes: ScriptedNode[], options: ClientOptions = {}): Client {
  return new Client(
    nodes.map((_, index) => `http://node${index}.test`),
    {
      fetch: (url, init) =>
        new Promise((resolve) => {
          const node = nodes[Number(/\d+/.exec(url.hostname)?.[0])];
          resolve(node?.createResponse(url, init) ?? Response.error());
        }),
      ...options,
    },
  );
}

export async function connectPlayer(nodes: ScriptedNode[], options: ClientOptions = {}) {
  const client = createClient(nodes, options);
  const game = await client.loadContract("game");
  return { client, game, heal: game.createAction("play", { move: "heal" }) };
}

/** Advances the fake clock until `operation` ends, and returns its value or its error. */
export async function getOutcome(operation: Promise<unknown>): Promise<unknown> {
  const outcomes: unknown[] = [];
  void operation.catch((error: unknown) => error).then((outcome) => outcomes.push(outcome));
  const deadline = performance.now() + MAX_OPERATION_MS;
  while (outcomes.length === 0) {
    if (performance.now() > deadline) throw new Error(`no outcome after ${MAX_OPERATION_MS} ms`);
    await vi.advanceTimersByTimeAsync(100);
  }
  return outcomes[0];
}

export function watchTransactions(client: Client) {
  const record = { pending: [] as PendingTransaction[], outcomes: [] as unknown[] };
  void client.watchTransactions({
    onPending: (transactions) => (record.pending = transactions),
    onSettled: (_, outcome) => record.outcomes.push(outcome),
  });
  return record;
}
