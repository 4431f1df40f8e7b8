import { parseValue } from "./abi/parse.js";
import type { Abi } from "./abi/schema.js";
import { createAddKeyAction } from "./account.js";
import { checkCompatibility, Contract } from "./contract.js";
import { ExecutionError, MeterchainError } from "./errors.js";
import { deriveDevnetKey, SecretKey, type Signer } from "./keys.js";
import type {
  Account,
  AccountHistory,
  AccountRecord,
  Action,
  Block,
  BlockSummary,
  ChainInfo,
  ContractInfo,
  Json,
  NodeStatus,
  Proof,
  Receipt,
  SignedTransaction,
  Simulation,
  TransactionResult,
} from "./models.js";
import { type StateRootSource, verifyAccountProof } from "./proof.js";
import { submitUntilDecided } from "./submission.js";
import { type ReceiptFilter, streamBlocks, type SubscriptionOptions } from "./subscription.js";
import { BYTES_32, signTransaction } from "./transaction.js";
import { type ApiRequest, type ClientOptions, Transport } from "./transport.js";

const DEFAULT_LIFETIME_SECONDS = 60;
const DEFAULT_SESSION_SECONDS = 3_600;

export interface SendOptions {
  /** The largest bill to accept. By default a simulation chooses one that no producer can exceed. */
  maxCpuUs?: number;
  /** How long the transaction may wait for a block. The default is 60, and the chain's maximum 300. */
  lifetimeSeconds?: number;
}

/** A client of one chain. Its reads reflect every receipt and streamed block that it has returned. */
export class Client {
  readonly #transport: Transport;
  /** Only the fields that never change are read from this. */
  #cachedChain: ChainInfo | undefined;

  /** Does not connect. Requests go to the first of `urls` until it fails. */
  constructor(urls: string | URL | readonly (string | URL)[], options: ClientOptions = {}) {
    this.#transport = new Transport([urls].flat(), options);
  }

  async getChain(): Promise<ChainInfo> {
    this.#cachedChain = await this.#transport.requestAnyNode<ChainInfo>({ path: "v1/chain" });
    return this.#cachedChain;
  }

  /** Returns the current node's status, even if it is behind or not ready. */
  async getStatus(): Promise<NodeStatus> {
    const status = await this.#transport.requestAnyNode<Json<NodeStatus>>({ path: "v1/status" });
    return { ...status, pending_bill_us: BigInt(status.pending_bill_us) };
  }

  /** Returns the heights of the oldest and the newest block that the current node has. */
  async getHeightRange(): Promise<{ first_height: number; final_height: number }> {
    return this.#transport.requestAnyNode({ path: "v1/blocks", query: { limit: 1 } });
  }

  /** Waits up to `retryTimeoutMs` for a block that is not final yet. */
  async getBlock(height: number): Promise<Block> {
    return this.#transport.requestAnyNode({ path: getBlockPath(height) });
  }

  async getBlockSummary(height: number): Promise<BlockSummary> {
    return this.#transport.requestAnyNode({ path: getBlockPath(height), query: { receipts: "none" } });
  }

  async getTransaction(id: string): Promise<TransactionResult> {
    parseValue(BYTES_32, id, "id");
    return this.#transport.requestAnyNode({ path: `v1/transactions/${id}` });
  }

  /** With `requiredUs`, `cpu.retry_slot` is the first slot in which that much allowance is available. */
  async getAccount(name: string, options: { requiredUs?: number | bigint } = {}): Promise<Account> {
    const { cpu, ...account } = await this.#readState<Json<Account>>({
      path: getAccountPath(name),
      query: { required_us: options.requiredUs },
    });
    return {
      ...account,
      storage_quota_bytes: BigInt(account.storage_quota_bytes),
      cpu: {
        ...cpu,
        allowance_us: BigInt(cpu.allowance_us),
        used_us: BigInt(cpu.used_us),
        available_us: BigInt(cpu.available_us),
        scaled_usage: BigInt(cpu.scaled_usage),
      },
    };
  }

  /** Returns the account as decoded from bytes that are proven against the root from `getStateRoot`. */
  async getProvenAccount(name: string, getStateRoot: StateRootSource): Promise<AccountRecord> {
    const { height, proof } = await this.#readState<{ height: number; proof: Proof }>({
      path: getAccountPath(name),
      query: { proof: true },
    });
    return (
      verifyAccountProof(await getStateRoot(height), name, proof) ??
      Promise.reject(new MeterchainError("unknown_account", `account ${name} does not exist`))
    );
  }

  /** Returns a page of the account's transactions, newest first. */
  async getAccountHistory(
    name: string,
    { limit, cursor }: { limit?: number; cursor?: string | null } = {},
  ): Promise<AccountHistory> {
    const page = await this.#readState<Json<AccountHistory>>({
      path: `${getAccountPath(name)}/history`,
      query: { limit, cursor },
    });
    const transactions = page.transactions.map((entry) => ({
      ...entry,
      scaled_usage_after: BigInt(entry.scaled_usage_after),
      used_us_after: entry.used_us_after === null ? null : BigInt(entry.used_us_after),
    }));
    return { ...page, transactions };
  }

  async getContractInfo(name: string): Promise<ContractInfo> {
    const info = await this.#readState<Json<ContractInfo>>({ path: getContractPath(name) });
    return {
      ...info,
      storage_used_bytes: BigInt(info.storage_used_bytes),
      storage_quota_bytes: BigInt(info.storage_quota_bytes),
    };
  }

  /**
   * Loads the ABI of the contract `name`. A constant `expectedAbi` gives the contract static types,
   * and each of its declarations must equal the deployed one.
   */
  async loadContract<const A extends Abi = Abi>(name: string, expectedAbi?: A): Promise<Contract<A>> {
    const abi = await this.#transport.requestAnyNode<A>({ path: `${getContractPath(name)}/abi` });
    if (expectedAbi) checkCompatibility(name, expectedAbi, abi);
    return new Contract(this, this.#transport, name, abi);
  }

  /** Returns `account` with its publicly known key. Throws `not_a_devnet` on any other chain. */
  async getDevnetSigner(account: string): Promise<Signer> {
    return { account, keys: [deriveDevnetKey(await this.#getCachedChain(), account)] };
  }

  /** Adds a key to `owner`'s account that can call only `contract`, by default a new one for an hour. */
  async createSession(
    owner: Signer,
    contract: string,
    { key = SecretKey.generate(), durationSeconds = DEFAULT_SESSION_SECONDS } = {},
  ): Promise<{ account: string; keys: [SecretKey] }> {
    const { final_slot } = await this.#getReadyStatus();
    const session = { contract, expiry_slot: final_slot + (await this.#countSlots(durationSeconds)) };
    await this.sendAction(owner, createAddKeyAction({ public_key: key.publicKey, scope: { session } }));
    return { account: owner.account, keys: [key] };
  }

  /** Runs `action` on the final state, with throw-away randomness, and stores nothing. */
  async simulateAction(sender: string, { contract, action, args }: Action): Promise<Simulation> {
    const request = { path: "v1/simulate", body: { sender, contract, action, args } };
    return this.#transport.requestAnyNode<Simulation>(request, (simulation) => simulation.height - 1);
  }

  /**
   * Signs `action` without sending it. The expiry is counted from a node's final slot, so the local
   * clock may be wrong. Throws an {@link ExecutionError} if the simulation fails.
   */
  async signAction(signer: Signer, action: Action, options: SendOptions = {}): Promise<SignedTransaction> {
    const [chain, { max_cpu_us, finalSlot }] = await Promise.all([
      this.#getCachedChain(),
      this.#chooseCpuLimit(signer.account, action, options),
    ]);
    const expiry_slot =
      finalSlot + (await this.#countSlots(options.lifetimeSeconds ?? DEFAULT_LIFETIME_SECONDS));
    if (!(expiry_slot > finalSlot && expiry_slot <= finalSlot + chain.parameters.max_lifetime_slots)) {
      throw new RangeError(
        `lifetimeSeconds ${String(options.lifetimeSeconds)} is not between 1 and ${chain.parameters.max_lifetime_slots} slots`,
      );
    }
    const transaction = {
      sender: signer.account,
      contract: action.contract,
      action: action.action,
      args: action.encodedArgs,
      max_cpu_us,
      expiry_slot,
    };
    return signTransaction(chain.chain_id, transaction, signer.keys);
  }

  /** Signs and submits `action`, and returns its final receipt if it was executed. */
  async sendAction(signer: Signer, action: Action, options: SendOptions = {}): Promise<Receipt> {
    const timeoutMs = this.#computeTimeoutMs(options.lifetimeSeconds);
    return this.submitTransaction(await this.signAction(signer, action, options), { timeoutMs });
  }

  /** Submits `transaction`, and returns its final receipt if it was executed. Calling it again is safe. */
  async submitTransaction(
    transaction: SignedTransaction,
    options: { timeoutMs?: number } = {},
  ): Promise<Receipt> {
    const [result] = (await this.submitBatch([transaction], options)) as [Receipt | MeterchainError];
    if (result instanceof MeterchainError) throw result;
    if (result.outcome !== "executed") throw new ExecutionError(result, true);
    return result;
  }

  /** Submits up to 1,000 transactions. Each result is a final receipt, whatever its outcome, or an error. */
  async submitBatch(
    transactions: readonly SignedTransaction[],
    { timeoutMs = this.#computeTimeoutMs() } = {},
  ): Promise<(Receipt | MeterchainError)[]> {
    return submitUntilDecided(this.#transport, transactions, timeoutMs);
  }

  /** Yields each final block once and in order, with the matching receipts. It retries for as long as it takes. */
  subscribeBlocks({
    sender,
    contract,
    action,
    event,
    ...options
  }: SubscriptionOptions & ReceiptFilter = {}): AsyncGenerator<Block> {
    return this.#streamBlocks({ sender, contract, action, event }, options);
  }

  /** Like {@link subscribeBlocks}, without receipts. */
  subscribeBlockSummaries(options: SubscriptionOptions = {}): AsyncGenerator<BlockSummary> {
    return this.#streamBlocks({ receipts: "none" }, options);
  }

  async *#streamBlocks<B extends BlockSummary>(
    query: ApiRequest["query"],
    options: SubscriptionOptions,
  ): AsyncGenerator<B> {
    const fromHeight = options.fromHeight ?? (await this.#getReadyStatus()).final_height + 1;
    parseValue("u64", fromHeight, "fromHeight");
    yield* streamBlocks<B>(this.#transport, query, { ...options, fromHeight });
  }

  async #chooseCpuLimit(sender: string, action: Action, { maxCpuUs }: SendOptions) {
    if (maxCpuUs !== undefined)
      return { max_cpu_us: maxCpuUs, finalSlot: (await this.#getReadyStatus()).final_slot };
    const simulation = await this.simulateAction(sender, action);
    // The real draw differs from the simulated one, so a failure after it predicts nothing.
    const dependsOnDraw = simulation.warnings.some((warning) => warning.code === "failure_after_draw");
    if (simulation.outcome !== "executed" && !dependsOnDraw) throw new ExecutionError(simulation, false);
    return { max_cpu_us: simulation.suggested_max_cpu_us, finalSlot: simulation.slot - 1 };
  }

  #getReadyStatus() {
    return this.#transport.requestAnyNode<Json<NodeStatus>>({ path: "v1/status" }, (status) => {
      if (!status.ready)
        throw new MeterchainError("node_behind", "the node has not caught up with the network");
      return status.final_height;
    });
  }

  #readState<T extends { height: number }>(request: ApiRequest): Promise<T> {
    return this.#transport.requestAnyNode<T>(request, (response) => response.height);
  }

  async #getCachedChain(): Promise<ChainInfo> {
    return this.#cachedChain ?? this.getChain();
  }

  async #countSlots(seconds: number): Promise<number> {
    return Math.ceil((seconds * 1e6) / (await this.#getCachedChain()).parameters.slot_duration_us);
  }

  #computeTimeoutMs(lifetimeSeconds = DEFAULT_LIFETIME_SECONDS): number {
    return lifetimeSeconds * 1_000 + this.#transport.retryTimeoutMs;
  }
}

function getAccountPath(name: string): string {
  return `v1/accounts/${parseValue("name", name, "account")}`;
}

function getContractPath(name: string): string {
  return `v1/contracts/${parseValue("name", name, "contract")}`;
}

function getBlockPath(height: number): string {
  return `v1/blocks/${parseValue("u64", height, "height")}`;
}
