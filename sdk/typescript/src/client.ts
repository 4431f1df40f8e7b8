import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import { adoptRowTypes } from "./abi/appended-fields.js";
import { formatJson, parseValue } from "./abi/parse.js";
import type { Abi } from "./abi/schema.js";
import {
  type AccountOptions,
  attachAccountBase,
  attachObservedSlot,
  createAccountRequest,
  createAddKeyAction,
  getAccountPath,
  mayHaveRevokedKey,
  parseAccount,
} from "./account.js";
import { checkCompatibility, Contract } from "./contract.js";
import { DeploymentCache, getContractPath } from "./deployments.js";
import { AbiError, ApiError, ExecutionError, MeterchainError, PendingTransactionError } from "./errors.js";
import { type HistoryFilter, mergeTotals, type PageOptions, requestHistoryPage } from "./history.js";
import { checkPublicKey, convertPublicKey, deriveDevnetKey, SecretKey, type Signer } from "./keys.js";
import type {
  Account,
  AccountHistory,
  AccountRecord,
  AccountTotals,
  Action,
  Block,
  BlockSummary,
  CallInfo,
  ChainInfo,
  ContractInfo,
  EpochInfo,
  EventBlock,
  Json,
  JsonAction,
  KeyHolders,
  NodeStatus,
  OwedCall,
  OwedCallPage,
  Proof,
  Receipt,
  ScheduledCall,
  ScheduledCallPage,
  SignedTransaction,
  Simulation,
  TopicHistory,
  TransactionResult,
} from "./models.js";
import { requestScheduledCalls } from "./scheduled-calls.js";
import type { QueryParameters } from "./node-url.js";
import type { Intent } from "./outbox/call-records.js";
import { type CallContext, Outbox } from "./outbox/outbox.js";
import type { TransactionWatcher } from "./outbox/watcher.js";
import {
  type Call,
  checkSendOptions,
  countSlots,
  createCall,
  createSimulationRequest,
  DEFAULT_LIFETIME_SECONDS,
  isEstimateRefusal,
  needsReplacement,
  Planner,
  type SendOptions,
} from "./planner.js";
import { type StateRootSource, verifyAccountProof } from "./proof.js";
import { checkRange } from "./ranges.js";
import { hasHexField, reloadReceipt } from "./receipts.js";
import { type CallScope, createScope, includesEntry, listScopeEntries } from "./scope.js";
import {
  createBranchError,
  findStart,
  type HeaderPage,
  isStaleRangeError,
  type ReceiptFilter,
  streamBlocks,
  type StreamOrigin,
  type SubscriptionOptions,
} from "./subscription.js";
import { listTickets, type SettlementOptions, waitForTicket } from "./tickets.js";
import { formatTopic, type TopicValue } from "./topics.js";
import { BYTES_32, copyIdentity, signTransaction } from "./transaction.js";
import {
  type ApiRequest,
  type ClientOptions,
  CURRENT,
  type Freshness,
  IMMUTABLE,
  isNodeSpecific,
  isPermanent,
  Transport,
  UNORDERED,
} from "./transport.js";

const FIRST_ACCOUNT_BASE_PROTOCOL_VERSION = 4;
const FIRST_OBSERVED_SLOT_PROTOCOL_VERSION = 5;
/** A ready node is a few seconds behind at most, so a saved block this far ahead is of another branch. */
const MAX_READY_LAG_SLOTS = 120;
const MAX_SESSION_ATTEMPTS = 5;
const DEFAULT_SESSION_SECONDS = 3_600;
/** A node sends hex after 32 MiB of decoded values in one response. A character has up to 3 bytes. */
const MIN_TRUNCATED_LENGTH = (32 * 2 ** 20) / 3;
/** A transaction's id, and the index of the call. */
const CALL_ID_TYPE = { array: { element: "u8", length: 33 } } as const;

export interface SessionOptions extends Pick<SendOptions, "sponsor"> {
  /** A stored key to renew. The default is a new one. */
  key?: SecretKey;
  /** The default is an hour. */
  durationSeconds?: number;
}

/** A client of one chain. Each read reflects every earlier read, receipt and streamed block. */
export class Client {
  readonly #transport: Transport;
  readonly #deployments: DeploymentCache;
  readonly #outbox: Outbox;
  readonly #planner: Planner;
  readonly #runningCalls = new Set<Call>();
  /** The scope of each session key that `createSession` is adding. */
  readonly #requestedSessions = new Map<string, CallScope>();

  /** Does not connect. Requests go to the first of `urls` until it fails. */
  constructor(urls: string | URL | readonly (string | URL)[], options: ClientOptions = {}) {
    this.#transport = new Transport([urls].flat(), options);
    this.#deployments = new DeploymentCache(this.#transport);
    this.#outbox = new Outbox(this.#transport, options.storage);
    this.#planner = new Planner(this, this.#transport, this.#deployments);
  }

  /** Describes the latest answer to a read. It is stale only with `allowStaleReads`, or from {@link getStatus}. */
  getFreshness(): Freshness | undefined {
    return this.#transport.getFreshness();
  }

  async getChain(): Promise<ChainInfo> {
    return this.#planner.loadChain();
  }

  /** Returns the producers and parameters of a past, current or scheduled epoch. */
  async getEpoch(epoch: number): Promise<EpochInfo> {
    return this.#transport.requestAnyNode({ path: `v1/epochs/${parseValue("u64", epoch, "epoch")}` });
  }

  /** Returns the status of a current node, or else of the least stale one. */
  async getStatus(): Promise<NodeStatus> {
    const status = await this.#transport.requestAnyNode<Json<NodeStatus>>(
      { path: "v1/status" },
      { allowStale: true },
    );
    return { ...status, pending_bill_us: BigInt(status.pending_bill_us) };
  }

  /** Returns the heights of the oldest and the newest block that the current node has. */
  async getHeightRange(): Promise<{ first_height: number; final_height: number }> {
    return this.#transport.requestAnyNode({ path: "v1/blocks", query: { limit: 1 } });
  }

  /** Waits up to `retryTimeoutMs` for a block that is not final yet. */
  async getBlock(height: number): Promise<Block> {
    const block = await this.#readBlock<Block>({ path: getBlockPath(height) });
    return { ...block, transactions: await this.#completeReceipts(block.transactions) };
  }

  async getBlockSummary(height: number): Promise<BlockSummary> {
    return this.#readBlock({ path: getBlockPath(height), query: { receipts: "none" } });
  }

  async getTransaction(id: string): Promise<TransactionResult> {
    parseValue(BYTES_32, id, "id");
    const result = await this.#transport.requestAnyNode<TransactionResult>(
      { path: `v1/transactions/${id}` },
      { isImmutable: ({ status }) => status === "final" || status === "expired" },
    );
    if (result.status === "final") await this.#transport.acceptBlock(result.receipt);
    return result;
  }

  /**
   * With `requiredUs`, `cpu.retry_slot` is the first slot in which that much allowance is available.
   * With `sponsor`, `sponsored_cpu` is the account's window with that sponsor.
   */
  async getAccount(name: string, options: AccountOptions = {}): Promise<Account> {
    return parseAccount(await this.#transport.requestAnyNode(createAccountRequest(name, options)));
  }

  /**
   * Yields the accounts that have `publicKey` as a full key. It needs protocol version 5. Any account can add a key
   * without its owner's consent, so a result does not show who created the key.
   */
  async *listKeyHolders(publicKey: string): AsyncGenerator<string> {
    const key = convertPublicKey(publicKey);
    checkPublicKey(key);
    for (let cursor: string | null | undefined; cursor !== null;) {
      const page: KeyHolders = await this.#transport.requestAnyNode({
        path: `v1/keys/${key}/accounts`,
        query: { cursor },
      });
      yield* page.accounts;
      cursor = page.next_cursor;
    }
  }

  /** Returns the account as decoded from bytes that are proven against the root from `getStateRoot`. */
  async getProvenAccount(name: string, getStateRoot: StateRootSource): Promise<AccountRecord> {
    const request = { path: getAccountPath(name), query: { proof: true } };
    const account = await this.#transport.order.runRead(async (reportHeight) => {
      const { height, proof } = await this.#transport.requestAnyNode<{ height: number; proof: Proof }>(
        request,
        UNORDERED,
      );
      reportHeight(height);
      return verifyAccountProof(await getStateRoot(height), name, proof);
    });
    return (
      account ?? Promise.reject(new MeterchainError("unknown_account", `account ${name} does not exist`))
    );
  }

  /** Returns a page of the transactions that the account sent or sponsored, newest first, from the node with the longest history. */
  async getAccountHistory(name: string, options: HistoryFilter & PageOptions = {}): Promise<AccountHistory> {
    return this.#readHistory(`${getAccountPath(name)}/history`, options);
  }

  /** Returns a page of the transactions with an event that has `topic`, newest first. A subscription from the first page's `height + 1` continues it. */
  async getTopicHistory(
    topic: TopicValue,
    options: Omit<HistoryFilter, "topic"> & PageOptions = {},
  ): Promise<TopicHistory> {
    return this.#readHistory("v1/history", { ...options, topic });
  }

  /** Adds up all of the account's matching transactions by action. It fails if no node has the whole range. */
  async getAccountTotals(name: string, filter: HistoryFilter = {}): Promise<AccountTotals> {
    const requestPage = (cursor: string | null) =>
      requestHistoryPage<AccountTotals>(this.#transport, `${getAccountPath(name)}/totals`, {
        ...filter,
        cursor,
      });
    return this.#transport.order.runRead(async (reportHeight) => {
      let result = await requestPage(null);
      reportHeight(result.height);
      while (result.next_cursor !== null) {
        const page = await requestPage(result.next_cursor);
        result = { ...page, height: result.height, totals: mergeTotals([...result.totals, ...page.totals]) };
      }
      return result;
    });
  }

  /** Describes the call after a draw whose id is `id`. It needs protocol version 3, like the next two methods. */
  async getCall(id: string): Promise<CallInfo> {
    return this.#transport.requestAnyNode({
      path: `v1/calls/${hex.encode(parseValue(CALL_ID_TYPE, id, "id"))}`,
    });
  }

  /**
   * Yields the calls after a draw that have failed and not succeeded since, by the contract that owes them or by player.
   * It ends with `history_unavailable` if no node can describe further ones, whose ids are in `details.ids`.
   */
  async *listOwedCalls({
    debtor,
    sender,
  }: { debtor?: string; sender?: string } = {}): AsyncGenerator<OwedCall> {
    let cursor: string | null | undefined;
    const ids: string[] = [];
    while (cursor !== null) {
      const page: OwedCallPage = await this.#transport.requestAnyNode<OwedCallPage>(
        { path: "v1/owed-calls", query: { debtor, sender, cursor } },
        // A node with a longer history describes more.
        { getFirstHeight: ({ undescribed_ids = [] }) => undescribed_ids.length },
      );
      yield* page.calls;
      ids.push(...(page.undescribed_ids ?? []));
      cursor = page.next_cursor;
    }
    if (ids.length === 0) return;
    const message = `no node has the blocks of ${ids.length} further owed calls`;
    throw new ApiError({ code: "history_unavailable", message, retryable: false, details: { ids } });
  }

  /**
   * Waits until the chain has settled each ticket of the final `receipt`, through any outage, and returns
   * those receipts in order, whatever their outcomes. It needs protocol version 5.
   */
  async waitForSettlements(
    receipt: Pick<Receipt, "id" | "events">,
    options: SettlementOptions = {},
  ): Promise<Receipt[]> {
    const retryRequest = <T>(request: () => Promise<T>) => this.#retryRequest(request, options.signal);
    const receipts: Receipt[] = [];
    for (const ticket of listTickets(receipt))
      receipts.push(await waitForTicket(this.#transport, retryRequest, receipt.id, ticket, options));
    return receipts;
  }

  /** Runs an owed call again, at `signer`'s cost. It succeeds at most once; later retries throw `call_not_owed`. */
  async retryCall(signer: Signer, id: string, options?: SendOptions): Promise<Receipt> {
    const idBytes = parseValue(CALL_ID_TYPE, id, "id");
    const { proof } = await this.getCall(id).catch((error: unknown): Pick<CallInfo, "proof"> => {
      // The simulation reports a call that is not owed.
      if (error instanceof ApiError && !error.retryable) return {};
      throw error;
    });
    const encodedArgs = concatBytes(idBytes, hex.decode(proof ?? ""));
    return this.sendAction(
      signer,
      { contract: "system", action: "retry_call", args: { id, proof }, encodedArgs },
      options,
    );
  }

  /** Returns a page of the calls that `contract` has scheduled, in the order in which they run. */
  listScheduledCalls(
    contract: string,
    { cursor, limit }: { cursor?: string; limit?: number } = {},
  ): Promise<ScheduledCallPage> {
    return requestScheduledCalls(this.#transport, contract, { cursor, limit });
  }

  /** Returns the call of `action` under `key`, or undefined if it has succeeded, was cancelled or never existed. */
  async findScheduledCall(contract: string, action: string, key: bigint): Promise<ScheduledCall | undefined> {
    return (await requestScheduledCalls(this.#transport, contract, { action, key: String(key) })).calls[0];
  }

  async getContractInfo(name: string): Promise<ContractInfo> {
    const { draw_limit_fuel, ...info } = await this.#transport.requestAnyNode<Json<ContractInfo>>({
      path: getContractPath(name),
    });
    return {
      ...info,
      ...(draw_limit_fuel !== undefined && { draw_limit_fuel: BigInt(draw_limit_fuel) }),
      storage_used_bytes: BigInt(info.storage_used_bytes),
      storage_quota_bytes: BigInt(info.storage_quota_bytes),
    };
  }

  /**
   * Loads the ABI of the contract `name`. A constant `expectedAbi` gives the contract static types,
   * and each of its declarations must equal the deployed one, to whose rows fields may have been appended.
   */
  async loadContract<const A extends Abi = Abi>(name: string, expectedAbi?: A): Promise<Contract<A>> {
    const abi = await this.#transport.requestAnyNode<A>({ path: `${getContractPath(name)}/abi` });
    if (expectedAbi) checkCompatibility(name, expectedAbi, abi);
    return new Contract(
      this,
      this.#transport,
      this.#deployments,
      name,
      expectedAbi ? adoptRowTypes(abi, expectedAbi) : abi,
    );
  }

  /** Returns `account` with its publicly known key. Throws `not_a_devnet` on any other chain. */
  async getDevnetSigner(account: string): Promise<Signer> {
    return { account, keys: [deriveDevnetKey(await this.#planner.getCachedChain(), account)] };
  }

  /**
   * Adds a key to `owner`'s account that can sign only `calls`, by default a new one for an hour. Each entry is `contract`
   * or `contract:action`. Throws `key_in_use` if the key has a session with calls that this one leaves out.
   */
  async createSession(
    owner: Signer,
    calls: string | readonly string[],
    { key = SecretKey.generate(), durationSeconds = DEFAULT_SESSION_SECONDS, sponsor }: SessionOptions = {},
  ): Promise<{ account: string; keys: [SecretKey] }> {
    checkRange("duration", { durationSeconds });
    const scope = createScope([calls].flat());
    const checkScope = (otherScope = scope) => {
      const lostEntries = listScopeEntries(otherScope).filter((entry) => !includesEntry(scope, entry));
      if (lostEntries.length === 0) return;
      const message = `key ${key.publicKey} has a session with ${lostEntries.join(", ")}; use another key for ${listScopeEntries(scope).join(", ")}`;
      throw new MeterchainError("key_in_use", message);
    };
    const sessionId = `${owner.account}/${key.publicKey}`;
    checkScope(this.#requestedSessions.get(sessionId));
    this.#requestedSessions.set(sessionId, scope);
    const readAccount = () =>
      this.#transport.requestAnyNode<Json<Account>>({ path: getAccountPath(owner.account) }, CURRENT);
    const findSession = ({ keys }: Json<Account>) => {
      const keyScope = keys.find(({ public_key }) => public_key === key.publicKey)?.scope;
      return typeof keyScope === "object" ? keyScope.session : undefined;
    };
    /** Throws if the session has calls that the new one lacks. */
    const hasActiveSession = (account: Json<Account>) => {
      const session = findSession(account);
      if (!session || session.expiry_slot <= account.slot) return false;
      checkScope(session);
      return true;
    };
    const addKey = async (account: Json<Account>, attemptCount = 1): Promise<void> => {
      const wasActive = hasActiveSession(account);
      const session = {
        ...scope,
        expiry_slot: account.slot + countSlots(await this.#planner.getCachedChain(), durationSeconds),
      };
      if (!Number.isSafeInteger(session.expiry_slot))
        throw new RangeError(`durationSeconds: ${durationSeconds} gives an expiry_slot above 2^53 - 1`);
      const action = createAddKeyAction({ public_key: key.publicKey, scope: { session } });
      try {
        await this.sendAction(owner, action, { sponsor }).catch((error: unknown) => {
          if (!(error instanceof PendingTransactionError)) throw error;
          // Another tab is adding the same key with the same expiry.
          return this.submitTransaction(error.transaction);
        });
      } catch (error) {
        if (!(error instanceof MeterchainError && error.code === "stale_account_change")) throw error;
        const current = await readAccount();
        if (mayHaveRevokedKey(account, current, key.publicKey)) throw error;
        const expirySlot = findSession(current)?.expiry_slot;
        const isChanged =
          expirySlot === undefined ? wasActive : expirySlot !== findSession(account)?.expiry_slot;
        // A concurrent change of this session counts as the later one, so it is never overwritten.
        const hasCalls = listScopeEntries(scope).every((entry) =>
          includesEntry(findSession(current) ?? {}, entry),
        );
        if (isChanged && hasActiveSession(current) && hasCalls) return;
        if (isChanged || attemptCount >= MAX_SESSION_ATTEMPTS) throw error;
        // A new full key also makes the addition stale, and so does any addition that drops the expired key.
        await addKey(current, attemptCount + 1);
      }
    };
    try {
      await addKey(await readAccount());
    } finally {
      this.#requestedSessions.delete(sessionId);
    }
    return { account: owner.account, keys: [key] };
  }

  /** Runs `action` on the final state, with throw-away randomness, and stores nothing. */
  async simulateAction(
    sender: string,
    action: JsonAction,
    { sponsor }: Pick<SendOptions, "sponsor"> = {},
  ): Promise<Simulation> {
    const request = createSimulationRequest({ sender, action, sponsor });
    return this.#transport.requestAnyNode<Simulation>(request, { allowStale: false });
  }

  /**
   * Signs `action` without sending it. The expiry is counted from a node's final slot, so the local
   * clock may be wrong, and it precedes any scheduled upgrade of the contract. Throws an
   * {@link ExecutionError} if the simulation fails, and an `AbiError` if an upgrade would misread the arguments.
   * From protocol version 2 on, the chain also refuses the result after a later, incompatible upgrade.
   */
  async signAction(signer: Signer, action: Action, options: SendOptions = {}): Promise<SignedTransaction> {
    checkSendOptions(options);
    this.setSigner(signer);
    if (action.keyChange) action = await this.#bindKeyChange(signer, action);
    const { transaction } = await this.#planner.requestPlan(createCall(signer, action, options));
    const { chain_id } = await this.#planner.getCachedChain();
    const signCopy = (original?: SignedTransaction) =>
      signTransaction(chain_id, copyIdentity(transaction, original), signer.keys);
    if (transaction.incarnation === undefined) return signCopy();
    return this.#outbox.signRetry(createIntent(signer, action), chain_id, signCopy);
  }

  /**
   * Signs, stores and submits `action`, and returns its final receipt if it was executed. Throws a
   * `PendingTransactionError` while an identical action, from before a reload or from another tab, is undecided.
   */
  async sendAction(signer: Signer, action: Action, options: SendOptions = {}): Promise<Receipt> {
    checkSendOptions(options);
    this.setSigner(signer);
    return this.#outbox.runCall(
      createIntent(signer, action),
      async () => (await this.#planner.getCachedChain()).chain_id,
      async (context) => {
        // Only a registered call learns of an identical transaction that ends during these reads.
        if (action.keyChange) action = await this.#bindKeyChange(signer, action);
        return this.#sendCall(context, signer, createCall(signer, action, options));
      },
    );
  }

  /** Keeps a change of keys that stays pending from undoing a later one. */
  async #bindKeyChange(signer: Signer, action: Action): Promise<Action> {
    const { protocol_version } = await this.getChain();
    if (protocol_version < FIRST_ACCOUNT_BASE_PROTOCOL_VERSION) return action;
    const path = getAccountPath(action.keyChange?.account ?? signer.account);
    const account = await this.#transport.requestAnyNode<Json<Account>>({ path }, CURRENT);
    return protocol_version >= FIRST_OBSERVED_SLOT_PROTOCOL_VERSION
      ? attachObservedSlot(action, account.slot)
      : attachAccountBase(action, signer.account, account);
  }

  async #sendCall(context: CallContext, { keys }: Signer, call: Call): Promise<Receipt> {
    const pendingCount = [...this.#runningCalls].filter(({ sender }) => sender === call.sender).length;
    this.#runningCalls.add(call);
    try {
      /** A transaction that may still run, whose idempotency key the next one has. */
      let original = context.refusedTransaction;
      let estimatedPlan = await this.#planner.estimatePlan(call, keys, pendingCount);
      for (; ; estimatedPlan = undefined) {
        const plan = estimatedPlan ?? (await this.#planner.requestPlan(call, keys));
        const isEstimate = plan === estimatedPlan;
        // An earlier call's expiry leaves this one less than its lifetime.
        const hasEarlierExpiry = original !== undefined && original === context.refusedTransaction;
        const signed = await signTransaction(context.chainId, copyIdentity(plan.transaction, original), keys);
        const submission = await context.submitTransaction(signed, {
          timeoutMs: this.#computeTimeoutMs(call.lifetimeSeconds),
          onRefusal: (refusal) => this.#planner.recordRefusal(plan, refusal),
          isReplaceable: (refusal) => isEstimate && isEstimateRefusal(plan, refusal),
          mayBeReplaced: isEstimate || hasEarlierExpiry,
        });
        const outcome = submission.getOutcome();
        if (!(outcome instanceof MeterchainError)) this.#planner.recordReceipt(plan, outcome);
        else if (outcome.code === "abi_mismatch") throw new AbiError(outcome.message, { cause: outcome });
        const hasExpired =
          outcome instanceof MeterchainError && ["expired", "wrong_incarnation"].includes(outcome.code);
        if (isEstimate && submission.refusalScope && isEstimateRefusal(plan, outcome as ApiError))
          original ??= signed;
        else if ((hasEarlierExpiry && hasExpired) || (isEstimate && needsReplacement(plan, outcome)))
          original = undefined;
        else return getExecutedReceipt(outcome);
      }
    } finally {
      this.#runningCalls.delete(call);
    }
  }

  /**
   * Gives the client the limits of `signer`'s account, which a flood from the same address does not reach. It needs a
   * key without a prompt. {@link sendAction} and {@link signAction} do this, so only earlier reads need it.
   */
  setSigner(signer: Signer): void {
    this.#transport.sockets.setSigner(signer);
  }

  /** Submits `transaction`, and returns its final receipt if it was executed. Calling it again is safe. */
  async submitTransaction(
    transaction: SignedTransaction,
    options: { timeoutMs?: number } = {},
  ): Promise<Receipt> {
    const [result] = (await this.submitBatch([transaction], options)) as [Receipt | MeterchainError];
    return getExecutedReceipt(result);
  }

  /** Submits up to 1,000 transactions. Each result is a final receipt, whatever its outcome, or an error. */
  async submitBatch(
    transactions: readonly SignedTransaction[],
    { timeoutMs = this.#computeTimeoutMs() } = {},
  ): Promise<(Receipt | MeterchainError)[]> {
    checkRange("timeout", { timeoutMs });
    const outcomes = await this.#outbox.submitBatch(transactions, timeoutMs);
    for (const outcome of outcomes)
      if (!(outcome instanceof MeterchainError)) this.#planner.recordCharge(outcome, outcome.charged_us);
    return outcomes;
  }

  /**
   * Reports the transactions that {@link sendAction} has stored, in this tab, in others or before a
   * reload, and resends them until they are decided, however long that takes. Resolves when `signal` aborts.
   */
  async watchTransactions(watcher: TransactionWatcher): Promise<void> {
    let chainId = this.#transport.getChainId();
    try {
      chainId ??= (await this.#retryRequest(() => this.#planner.getCachedChain(), watcher.signal)).chain_id;
    } catch (error) {
      if (watcher.signal?.aborted) return;
      throw error;
    }
    await this.#outbox.watchTransactions(chainId, watcher);
  }

  /** Yields each final block once and in order, with the matching receipts. It retries for as long as it takes. */
  subscribeBlocks({
    sender,
    contract,
    action,
    event,
    topic,
    ...options
  }: SubscriptionOptions & ReceiptFilter = {}): AsyncGenerator<Block> {
    return this.#streamBlocks({ sender, contract, action, event, topic: formatTopic(topic) }, options);
  }

  /** Like {@link subscribeBlocks}, with brief receipts that have only the matching events. */
  subscribeMatchingEvents({
    sender,
    contract,
    action,
    event,
    topic,
    ...options
  }: SubscriptionOptions & ReceiptFilter = {}): AsyncGenerator<EventBlock> {
    return this.#streamBlocks(
      { sender, contract, action, event, topic: formatTopic(topic), events: "matching" },
      options,
    );
  }

  /** Like {@link subscribeBlocks}, without receipts. */
  subscribeBlockSummaries(options: SubscriptionOptions = {}): AsyncGenerator<BlockSummary> {
    return this.#streamBlocks({ receipts: "none" }, options);
  }

  async *#streamBlocks<B extends BlockSummary>(
    query: QueryParameters,
    options: SubscriptionOptions,
  ): AsyncGenerator<B> {
    const { after, signal } = options;
    if (after && ![after.height, after.slot].every(Number.isSafeInteger))
      throw new RangeError(`after: expected the numbers height and slot, got ${formatJson(after)}`);
    const parseHeight = (name: string, height: number | undefined) =>
      height === undefined ? undefined : Number(parseValue("u64", height, name));
    const toHeight = options.toHeight === Infinity ? undefined : parseHeight("toHeight", options.toHeight);
    let fromHeight = parseHeight("fromHeight", options.fromHeight) ?? (after && after.height + 1);
    let origin: StreamOrigin | undefined;
    if (after) {
      const block = await this.#retryRequest(() => this.#loadCheckpoint(after, signal), signal, toHeight);
      origin = { block, incarnation: this.#transport.getIncarnation() };
    }
    let fromSlot = 0;
    if (fromHeight === undefined) {
      const getStatus = () => this.#retryRequest(() => this.#getReadyStatus(signal), signal);
      const listHeaders = (limit: number) =>
        this.#retryRequest(
          () =>
            this.#transport.requestAnyNode<HeaderPage>(
              { path: "v1/blocks", query: { limit }, signal },
              CURRENT,
            ),
          signal,
        );
      ({ fromHeight, fromSlot } = await findStart(this.#transport, getStatus, listHeaders));
      origin = { incarnation: this.#transport.getIncarnation() };
    }
    for await (const block of streamBlocks<B>(
      this.#transport,
      query,
      { fromHeight, toHeight, signal },
      origin,
    )) {
      if (block.slot < fromSlot) continue;
      yield block;
    }
  }

  /** Returns the block at `height`. Throws `branch_abandoned` unless it has `slot`. */
  async #loadCheckpoint(
    { height, slot }: Pick<BlockSummary, "height" | "slot">,
    signal: AbortSignal | undefined,
  ): Promise<BlockSummary> {
    const request = { path: getBlockPath(height), query: { receipts: "none" }, signal };
    const status = await this.#transport.requestAnyNode<Json<NodeStatus>>(
      { path: "v1/status", signal },
      UNORDERED,
    );
    const maxLagSlots = this.#transport.getIncarnation() > 0 ? MAX_READY_LAG_SLOTS : Infinity;
    const mayFollow = status.final_slot < slot && slot - status.final_slot <= maxLagSlots;
    if (status.final_height >= height || mayFollow) {
      const block = await this.#transport.requestAnyNode<BlockSummary>(request, IMMUTABLE);
      if (block.slot === slot) return block;
    }
    if (status.ready) throw createBranchError(height);
    throw new MeterchainError(
      "node_stale",
      `a stale node lacks the block at height ${height} in slot ${slot}`,
    );
  }

  /** Repeats `request` through an outage of any length, until `signal` aborts or only stale nodes have `toHeight`. */
  async #retryRequest<T>(
    request: () => Promise<T>,
    signal: AbortSignal | undefined,
    toHeight?: number,
  ): Promise<T> {
    for (let failureCount = 1; ; failureCount++) {
      signal?.throwIfAborted();
      try {
        return await request();
      } catch (error) {
        if (!isNodeSpecific(error) || isPermanent(error)) throw error;
        if (await isStaleRangeError(this.#transport, error, toHeight)) throw error;
      }
      await this.#transport.waitBeforeRetry(failureCount);
    }
  }

  async #readHistory(path: string, options: HistoryFilter & PageOptions): Promise<AccountHistory> {
    return this.#transport.order.runRead(async (reportHeight) => {
      const page = await requestHistoryPage<Json<AccountHistory>>(this.#transport, path, options);
      // New blocks add only to the first page.
      if (!options.cursor) reportHeight(page.height);
      const transactions = page.transactions.map((entry) => ({
        ...entry,
        scaled_usage_after: BigInt(entry.scaled_usage_after),
        used_us_after: entry.used_us_after === null ? null : BigInt(entry.used_us_after),
      }));
      return { ...page, transactions: await this.#completeReceipts(transactions) };
    });
  }

  /** Reads by id the receipts that a node has left in hex because of its response's size. */
  async #completeReceipts<T extends Receipt>(receipts: T[]): Promise<T[]> {
    if (!receipts.some(hasHexField) || formatJson(receipts).length < MIN_TRUNCATED_LENGTH) return receipts;
    const completed: T[] = [];
    for (const receipt of receipts)
      completed.push(hasHexField(receipt) ? await reloadReceipt(this, receipt) : receipt);
    return completed;
  }

  #getReadyStatus(signal: AbortSignal | undefined) {
    return this.#transport.requestAnyNode<Json<NodeStatus>>({ path: "v1/status", signal }, CURRENT);
  }

  async #readBlock<B extends BlockSummary>(request: ApiRequest): Promise<B> {
    const block = await this.#transport.requestAnyNode<B>(request, IMMUTABLE);
    await this.#transport.acceptBlock(block);
    return block;
  }

  #computeTimeoutMs(lifetimeSeconds = DEFAULT_LIFETIME_SECONDS): number {
    return lifetimeSeconds * 1_000 + this.#transport.retryTimeoutMs;
  }
}

function createIntent({ account }: Signer, action: Action): Intent {
  const selectCall = ({ contract, action, encodedArgs }: Action) => ({ contract, action, args: encodedArgs });
  return { sender: account, ...selectCall(action), leading_calls: action.leadingActions?.map(selectCall) };
}

function getExecutedReceipt(result: Receipt | MeterchainError): Receipt {
  if (result instanceof MeterchainError) throw result;
  if (result.outcome !== "executed") throw new ExecutionError(result, true);
  return result;
}

function getBlockPath(height: number): string {
  return `v1/blocks/${parseValue("u64", height, "height")}`;
}
