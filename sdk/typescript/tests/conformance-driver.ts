/** The conformance driver of the TypeScript client; see `tests/conformance/cases/driver.py`. */

import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";

import {
  AbiError,
  ApiError,
  Client,
  combineActions,
  createRemoveKeyAction,
  ExecutionError,
  formatJson,
  MeterchainError,
  PendingTransactionError,
  SecretKey,
  type SignedTransaction,
  signTransaction,
  UnknownOutcomeError,
} from "@meterchain/client";
import { hex } from "@scure/base";
import { WebSocket } from "ws";

import { collectItems } from "./devnet.js";

interface Options {
  urls: string[];
  chain_id?: string;
  outbox?: string;
  lifetime: number;
  response_timeout: number;
  retry_timeout: number;
}

/** Each operation has some of these fields. */
interface Request {
  id: number;
  operation: string;
  account: string;
  sender: string;
  key: string;
  keys?: string[];
  message: string;
  calls: unknown[];
  chain_id: string;
  salt: string;
  expiry_slot: number;
  incarnation: number;
  sponsor?: string;
  max_cpu_us?: number;
  transaction: SignedTransaction;
  timeout?: number;
  value: unknown;
  board: number;
  limit?: number;
  reverse?: boolean;
  after?: { height: number; slot: number };
  from_height?: number;
  to_height?: number;
}

interface JsonCall {
  contract: string;
  action: string;
  args: Record<string, unknown>;
}

const ERROR_KINDS = {
  abi: AbiError,
  api: ApiError,
  execution: ExecutionError,
  pending: PendingTransactionError,
  unknown_outcome: UnknownOutcomeError,
};

const options = JSON.parse(process.argv[2] ?? "") as Options;
const client = new Client(options.urls, {
  chainId: options.chain_id,
  storage: options.outbox === undefined ? undefined : openStorage(options.outbox),
  responseTimeoutMs: 1_000 * options.response_timeout,
  retryTimeoutMs: 1_000 * options.retry_timeout,
  WebSocket,
});
let feed: AsyncIterator<unknown> | undefined;

function openStorage(path: string): Record<string, unknown> {
  const entries = (existsSync(path) ? JSON.parse(readFileSync(path, "utf8")) : {}) as Record<string, unknown>;
  const saveEntries = (result: boolean) => {
    writeFileSync(`${path}.partial`, JSON.stringify(entries));
    renameSync(`${path}.partial`, path);
    return result;
  };
  return new Proxy(entries, {
    set: (target, name, value) => saveEntries(Reflect.set(target, name, value)),
    deleteProperty: (target, name) => saveEntries(Reflect.deleteProperty(target, name)),
  });
}

/** The probe's ABI stands for generated types. */
async function loadContract(name: string) {
  return client.loadContract(name, name === "changed" ? (await client.loadContract("probe")).abi : undefined);
}

async function getSigner({ account, keys }: Request) {
  return keys
    ? { account, keys: keys.map((key) => SecretKey.fromHex(key)) }
    : client.getDevnetSigner(account);
}

async function createAction(request: Request) {
  const calls = request.calls as JsonCall[];
  return combineActions(
    await Promise.all(
      calls.map(async (call) => (await loadContract(call.contract)).createAction(call.action, call.args)),
    ),
  );
}

function signOffline(request: Request) {
  const calls = (request.calls as [string, string, string, string | null][]).map(
    ([contract, action, args, fingerprint]) => ({
      contract,
      action,
      args: hex.decode(args),
      abi_fingerprint: fingerprint === null ? undefined : hex.decode(fingerprint),
    }),
  );
  const { account: sender, expiry_slot, incarnation, sponsor, max_cpu_us = 0, keys = [] } = request;
  const lastCall = calls.pop() as (typeof calls)[number];
  const terms = { sender, expiry_slot, incarnation, sponsor, max_cpu_us, salt: BigInt(request.salt) };
  const secretKeys = keys.map((key) => SecretKey.fromHex(key));
  return signTransaction(request.chain_id, { ...terms, ...lastCall, leading_calls: calls }, secretKeys);
}

function formatScores(rows: readonly { key: unknown; value: unknown }[]) {
  return rows.map(({ key, value }) => [(key as number[])[1], value]);
}

/** `format` returns undefined for an item to leave out. */
function openFeed<T>(items: AsyncIterable<T>, format: (item: T) => unknown): null {
  feed = (async function* () {
    for await (const item of items) {
      const formatted = format(item);
      if (formatted !== undefined) yield formatted;
    }
  })();
  return null;
}

async function runOperation(request: Request): Promise<unknown> {
  const { account, sender, sponsor, board, limit, reverse, after } = request;
  const terms = { sponsor, maxCpuUs: request.max_cpu_us, lifetimeSeconds: options.lifetime };
  const range = { after, fromHeight: request.from_height, toHeight: request.to_height };
  const query = { prefix: [board], limit, reverse };
  switch (request.operation) {
    case "sign_message":
      return SecretKey.fromHex(request.key).signMessage(hex.decode(request.message));
    case "sign_offline":
      return signOffline(request);
    case "send": {
      const receipt = await client.sendAction(await getSigner(request), await createAction(request), terms);
      const values = [];
      for (const [index, { contract, action }] of (request.calls as JsonCall[]).entries())
        values.push((await loadContract(contract)).getReturnValue(receipt, action, index));
      const events =
        receipt.events.length > 0 ? (await loadContract("probe")).getEvents(receipt, "scored") : [];
      return { id: receipt.id, height: receipt.height, values, events };
    }
    case "sign":
      return client.signAction(await getSigner(request), await createAction(request), terms);
    case "submit":
      return (
        await client.submitTransaction(request.transaction, {
          timeoutMs: request.timeout && 1_000 * request.timeout,
        })
      ).id;
    case "simulate":
      return (await client.simulateAction(account, await createAction(request))).outcome;
    case "call_view":
      return (await loadContract("probe")).callView("view_echo", { value: request.value });
    case "create_session":
      return (
        await client.createSession(await getSigner(request), request.calls as string[], { sponsor })
      ).keys[0].toHex();
    case "remove_key":
      return (
        await client.sendAction(
          await getSigner(request),
          createRemoveKeyAction(SecretKey.fromHex(request.key).publicKey),
        )
      ).id;
    case "get_balance":
      return (await loadContract("arcade")).getRow("balances", [account]);
    case "get_note":
      return (await loadContract("probe")).getRow("notes", [request.key]);
    case "scan_scores":
      return formatScores(await collectItems((await loadContract("probe")).scanRows("scores", query)));
    case "scan_accounts":
      return (await collectItems((await loadContract("arcade")).scanRows("balances", { limit }))).flatMap(
        ({ key }) => key,
      );
    case "subscribe_events":
      return openFeed(
        (await loadContract("probe")).subscribeEvents("scored", { ...range, topic: board }),
        ({ data, receipt: { height, slot } }) => ({ height, cursor: { height, slot }, items: [data] }),
      );
    case "subscribe_blocks":
      return openFeed(client.subscribeBlocks({ ...range, sender }), ({ height, slot, transactions }) =>
        transactions.length > 0
          ? { cursor: { height, slot }, items: transactions.map(({ id }) => id) }
          : undefined,
      );
    case "watch_scores":
      return openFeed((await loadContract("probe")).watchRows("scores", query), (view) => ({
        height: view.height,
        rows: formatScores(view.rows),
        changed: formatScores(view.changed),
        removed: formatScores(view.removed),
      }));
    case "watch_balance":
      return openFeed(
        (await loadContract("arcade")).watchRows("balances", { prefix: [account] }),
        ({ rows }) => ({ rows: rows.map(({ value }) => value) }),
      );
    case "read_feed":
      return (await feed?.next())?.value;
    default:
      throw new RangeError(`unknown operation ${request.operation}`);
  }
}

function formatError(error: unknown) {
  const [kind = "other"] =
    Object.entries(ERROR_KINDS).find(([, errorClass]) => error instanceof errorClass) ?? [];
  const { transaction, isFinal } = error as { transaction?: SignedTransaction; isFinal?: boolean };
  return {
    kind,
    code: error instanceof MeterchainError ? error.code : "",
    message: String(error),
    is_final: isFinal,
    transaction: transaction && { id: transaction.id, transaction: transaction.transaction },
  };
}

createInterface({ input: process.stdin }).on("line", (line) => {
  const request = JSON.parse(line) as Request;
  void runOperation(request)
    .then(
      (result = null) => ({ result }),
      (error: unknown) => ({ error: formatError(error) }),
    )
    .then((answer) => console.log(formatJson({ id: request.id, ...answer })));
});
