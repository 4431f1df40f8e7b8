/** Chooses the limit, the expiry and the fingerprint of a transaction, from earlier calls if it can and otherwise from a node. */

import { computeFingerprint } from "./abi/fingerprint.js";
import { parseValue } from "./abi/parse.js";
import { type Abi, createStructType, getDeclaration } from "./abi/schema.js";
import { createAccountRequest, parseAccount } from "./account.js";
import { listActions } from "./calls.js";
import type { Client } from "./client.js";
import { AllowanceEstimate, CpuProfile, hasDraw, hasExceededLimit, measureArguments } from "./cpu-limits.js";
import { checkEncoding, type Deployment, type DeploymentCache, getContractPath } from "./deployments.js";
import { AbiError, ApiError, ExecutionError, MeterchainError } from "./errors.js";
import { isPasskey, type Signer, type SigningKey } from "./keys.js";
import type {
  Action,
  ChainInfo,
  ContractInfo,
  Json,
  JsonAction,
  NodeStatus,
  Receipt,
  Simulation,
} from "./models.js";
import {
  type CallAccounts,
  checkAdmission,
  checkAllowance,
  coversLimit,
  isAdmissible,
  isExemptRevocation,
  loadAccounts,
} from "./preflight.js";
import { checkRange } from "./ranges.js";
import { SlotClock } from "./slot-clock.js";
import { raceTimeout } from "./timers.js";
import type { Transaction, TransactionCall } from "./transaction.js";
import { type ApiRequest, CURRENT, IMMUTABLE, type ReadOptions, type Transport } from "./transport.js";

export const DEFAULT_LIFETIME_SECONDS = 60;
/** With fewer slots than this before an upgrade, a transaction is signed after the upgrade. */
const MIN_SLOTS_BEFORE_UPGRADE = 4;
const FIRST_FINGERPRINT_PROTOCOL_VERSION = 2;
const FIRST_INCARNATION_PROTOCOL_VERSION = 5;
/** Bounds the memory of a client that signs for many accounts. */
const MAX_PROFILE_COUNT = 100_000;
const PENDING_LIMIT_DIVISOR = 8;
/** The pending calls of all of a sponsor's players reserve from one allowance, so each takes this fraction of it. */
const SPONSOR_SHARE_DIVISOR = 1_024;
/** As a fraction of the response timeout: how long an estimated call waits for the check of its estimate. */
const ESTIMATE_CHECK_RATIO = 0.5;
/** Each running check takes an HTTP connection for each of its reads. */
const MAX_CONCURRENT_CHECK_COUNT = 64;
/** The refusals that an outdated estimate of the limit can cause. */
const LIMIT_REFUSAL_CODES = ["allowance_exceeded", "pending_limit", "invalid_max_cpu"];
/** The rejections that an outdated estimate can cause. The action has not run. */
const ESTIMATE_REJECTION_CODES = ["allowance_exceeded", "abi_mismatch"];

export interface SendOptions {
  /** The largest bill to accept. By default the client chooses one that the action does not exceed. */
  maxCpuUs?: number;
  /** How long the transaction may wait for a block. The default is 60, and the chain's maximum 300. */
  lifetimeSeconds?: number;
  /** The account that pays, which must sponsor every call. */
  sponsor?: string | undefined;
}

export function checkSendOptions({ maxCpuUs, lifetimeSeconds }: SendOptions): void {
  if (maxCpuUs !== undefined) parseValue("u64", maxCpuUs, "maxCpuUs");
  checkRange("duration", { lifetimeSeconds });
}

export interface Call extends SendOptions {
  sender: string;
  action: Action;
  /** How many of its keys are passkeys, which add to the bill. */
  passkeyCount: number;
}

export function createCall({ account, keys }: Signer, action: Action, options: SendOptions): Call {
  const passkeyCount = keys.filter(({ publicKey }) => isPasskey(publicKey)).length;
  return { ...options, sender: account, action, passkeyCount };
}

/** Returns whether earlier calls of its action predict its cost, and the client can sign it again without asking the player. */
function isRepeatable({ action, passkeyCount }: Call): boolean {
  return !action.leadingActions && passkeyCount === 0;
}

type PayingAccounts = Pick<Transaction, "sender" | "sponsor">;

export interface Plan {
  transaction: Transaction;
  profile: CpuProfile | undefined;
  hasEstimatedLimit?: boolean;
  /** Whether the limit is an estimate below the chain's maximum. */
  mayNeedHigherLimit?: boolean;
  /** An expiry before this `Date.now()`, which counts sleep too, means that the estimated slot was too low. */
  earliestExpiryMs?: number;
}

export class Planner {
  readonly #client: Client;
  readonly #transport: Transport;
  readonly #deployments: DeploymentCache;
  #clock = new SlotClock();
  /** Each deployment has its own ABI object, so an upgrade discards the profiles. */
  readonly #profiles = new WeakMap<Abi, Map<string, CpuProfile>>();
  readonly #allowances = new Map<string, AllowanceEstimate>();
  /** The last check of each queue. Checks join the queues in turn. */
  readonly #checkQueues: Promise<unknown>[] = [];
  #checkCount = 0;
  #answeredCheckCount = 0;
  /** Only the fields that rarely change are read from this, and `protocol_version`, which never falls. */
  #chain: ChainInfo | undefined;
  /** The incarnation in which the chain, the clock, the allowances and the deployments were read. */
  #incarnation = 0;

  constructor(client: Client, transport: Transport, deployments: DeploymentCache) {
    this.#client = client;
    this.#transport = transport;
    this.#deployments = deployments;
  }

  async loadChain(options?: ReadOptions<ChainInfo>): Promise<ChainInfo> {
    const chain = await this.#transport.requestAnyNode<ChainInfo>({ path: "v1/chain" }, options);
    this.#discardAbandonedState();
    return (this.#chain = chain);
  }

  #findCurrentChain(): ChainInfo | undefined {
    this.#discardAbandonedState();
    return this.#chain && this.#chain.epoch < this.#transport.getLatestEpoch() ? undefined : this.#chain;
  }

  /** An abandoned branch can have later slots, other parameters and other contracts. */
  #discardAbandonedState(): void {
    if (this.#incarnation === this.#transport.getIncarnation()) return;
    this.#incarnation = this.#transport.getIncarnation();
    this.#chain = undefined;
    this.#clock = new SlotClock();
    this.#allowances.clear();
    this.#deployments.removeDeployments();
  }

  async getCachedChain(): Promise<ChainInfo> {
    return this.#findCurrentChain() ?? this.loadChain({ ...IMMUTABLE, allowStale: true });
  }

  /**
   * Plans `call` from a current node's state. Throws if the simulation fails, or if an upgrade has changed the action.
   * With `keys`, it also throws the refusal that the accounts' state would cause.
   */
  async requestPlan(call: Call, keys?: readonly SigningKey[]): Promise<Plan> {
    const incarnation = this.#transport.getIncarnation();
    const pendingLimit = this.#requestLimit(call);
    const pendingAccounts = keys || call.maxCpuUs === undefined ? this.#loadAllowance(call) : undefined;
    // A changed ABI explains a failed simulation, so its error takes precedence.
    void Promise.allSettled([pendingLimit, pendingAccounts]);
    const [chain, ...deployments] = await Promise.all([
      this.#loadSigningChain(call.action),
      ...listActions(call.action).map((action) => this.#checkDeployment(action)),
    ]);
    const { limitUs, finalSlot, simulation } = await pendingLimit;
    const accounts = await pendingAccounts;
    // Some of these answers may be of an abandoned branch.
    if (incarnation !== this.#transport.getIncarnation()) return this.requestPlan(call, keys);
    this.#clock.observeSlot(finalSlot, chain.parameters);
    this.#clock.limitSlot(finalSlot, chain.parameters);
    const transaction = createTransaction(call, chain, deployments, { limitUs, finalSlot, incarnation });
    const deployment = isRepeatable(call) ? deployments[0] : undefined;
    const profile = deployment && this.#getProfile(deployment.abi, call);
    if (accounts && keys) {
      const isPaused = deployments.some((entry) => entry?.isPaused);
      if (isPaused || !isAdmissible(await this.getCachedChain(), transaction, accounts, keys))
        await checkAdmission(this.#transport, chain, transaction, keys);
      if (!(await isExemptRevocation(this.#transport, chain, transaction, accounts, keys)))
        await checkAllowance(this.#client, transaction, accounts);
    }
    if (deployment && simulation)
      profile?.recordSimulation(measureCall(deployment.abi, call.action), simulation);
    return { transaction, profile };
  }

  /**
   * Plans `call` without a simulation, or returns undefined. It first checks the estimate at one node, because a
   * refusal could take until the expiry. Without a prompt answer the estimate stands, so slow reads stop no call,
   * unless its slot may have drifted.
   */
  async estimatePlan(
    call: Call,
    keys: readonly SigningKey[],
    pendingCount: number,
  ): Promise<Plan | undefined> {
    if (!this.#createEstimate(call, pendingCount)) return undefined;
    const { sockets, responseTimeoutMs } = this.#transport;
    const socket = sockets.pollSocket();
    const node = socket?.node ?? this.#transport.getCurrentNode();
    const requestBody = async <T extends { slot: number }>(request: ApiRequest) => {
      const { body, freshnessError } = await this.#transport.requestJson<T>(node, request);
      if (body instanceof ApiError) throw body;
      if (!freshnessError && this.#chain) this.#clock.limitSlot(body.slot, this.#chain.parameters);
      return body;
    };
    const getAccount: Client["getAccount"] = async (name, options) =>
      parseAccount(await requestBody(createAccountRequest(name, options)));
    const { contract } = call.action;
    const readState = () =>
      Promise.all([
        loadAccounts({ getAccount }, call),
        // A WebSocket reports the contract's refusals at once.
        socket ? undefined : requestBody<Json<ContractInfo>>({ path: getContractPath(contract) }),
      ]);
    const previousAnswerCount = this.#answeredCheckCount;
    const [accounts, info] =
      (await this.#runCheck(readState, responseTimeoutMs * ESTIMATE_CHECK_RATIO)) ?? [];
    if (accounts) this.#answeredCheckCount++;
    // A check can time out in its queue while the node answers others.
    if (this.#answeredCheckCount === previousAnswerCount) sockets.probeNode(node);
    // The answer can precede the client's latest charges, so it only lowers the estimate.
    if (accounts) this.#allowances.get(getAllowanceKey(call))?.recordUpperBound(getReservableUs(accounts));
    if (!this.#clock.hasRecentLimit()) return undefined;
    const [plan, chain] = [this.#createEstimate(call, pendingCount), this.#chain];
    if (!plan || !chain || !accounts) return plan;
    if (info && !this.#deployments.isUnchanged(contract, info)) return undefined;
    const isCovered = coversLimit(accounts, Number(plan.transaction.max_cpu_us));
    return isCovered && isAdmissible(chain, plan.transaction, accounts, keys) ? plan : undefined;
  }

  /** Returns the value of `check`, or undefined after a failure or `timeoutMs`. A check that is still queued then never starts. */
  async #runCheck<T>(check: () => Promise<T>, timeoutMs: number): Promise<T | undefined> {
    const index = this.#checkCount++ % MAX_CONCURRENT_CHECK_COUNT;
    let hasEnded = false;
    const result = (this.#checkQueues[index] ?? Promise.resolve())
      .then(() => (hasEnded ? undefined : check()))
      .catch(() => undefined);
    this.#checkQueues[index] = result;
    return raceTimeout(result, timeoutMs).finally(() => (hasEnded = true));
  }

  /** Plans `call` without a request, or returns undefined. The fingerprint keeps an unnoticed upgrade from misreading it. */
  #createEstimate(call: Call, pendingCount: number): Plan | undefined {
    if (!isRepeatable(call)) return undefined;
    const { action, maxCpuUs } = call;
    const chain = this.#findCurrentChain();
    const deployment = this.#deployments.getLatestDeployment(action.contract);
    if (!action.isEncodedFromAbi || !chain || !acceptsFingerprints(chain) || !deployment) return undefined;
    const finalSlot = this.#clock.estimateFinalSlot(chain.parameters);
    if (finalSlot === undefined || deployment.lastSlot - finalSlot < MIN_SLOTS_BEFORE_UPGRADE)
      return undefined;
    try {
      checkEncoding(deployment.abi, action);
    } catch (error) {
      // The contract may have been loaded after a later upgrade.
      if (error instanceof AbiError) return undefined;
      throw error;
    }
    const profile = this.#getProfile(deployment.abi, call);
    const availableUs = this.#allowances.get(getAllowanceKey(call))?.getAvailableUs() ?? 0;
    const limitUs =
      maxCpuUs ??
      profile.estimateLimit(measureCall(deployment.abi, action), availableUs, pendingCount, chain.parameters);
    if (limitUs === undefined) return undefined;
    const mayNeedHigherLimit = maxCpuUs === undefined && limitUs < chain.parameters.max_transaction_cpu_us;
    return {
      transaction: createTransaction(call, chain, [deployment], {
        limitUs,
        finalSlot,
        incarnation: this.#incarnation,
      }),
      profile,
      hasEstimatedLimit: maxCpuUs === undefined,
      mayNeedHigherLimit,
      earliestExpiryMs: Date.now() + ((call.lifetimeSeconds ?? DEFAULT_LIFETIME_SECONDS) * 1_000) / 2,
    };
  }

  recordReceipt({ profile, transaction }: Plan, receipt: Receipt): void {
    const parameters = this.#chain?.parameters;
    // A receipt can be of any age, as after a device has slept, so it only corrects a running clock.
    if (parameters && this.#clock.estimateFinalSlot(parameters) !== undefined)
      this.#clock.observeSlot(receipt.slot, parameters);
    profile?.recordReceipt(receipt);
    this.recordCharge(transaction, receipt.charged_us);
  }

  recordCharge(accounts: PayingAccounts, chargedUs: number): void {
    this.#allowances.get(getAllowanceKey(accounts))?.recordCharge(chargedUs);
  }

  recordRefusal({ profile, transaction }: Plan, { code }: ApiError): void {
    // The next call reads the allowance again.
    if (code === "allowance_exceeded") this.#recordAllowance(transaction, 0);
    // Other pending calls, such as those of a sponsor's other players, need part of the allowance.
    if (code === "pending_limit")
      profile?.recordUnreservedShare(Number(transaction.max_cpu_us) / PENDING_LIMIT_DIVISOR);
    // An epoch may have changed the parameters or the protocol version.
    if (code === "invalid_max_cpu" || code === "wrong_incarnation") this.#chain = undefined;
    if (code === "abi_mismatch") this.#deployments.removeDeployment(transaction.contract);
  }

  async #loadAllowance(call: Call): Promise<CallAccounts> {
    const accounts = await loadAccounts(this.#client, call);
    this.#recordAllowance(call, getReservableUs(accounts));
    return accounts;
  }

  #recordAllowance(accounts: PayingAccounts, availableUs: number): void {
    if (this.#allowances.size >= MAX_PROFILE_COUNT) this.#allowances.clear();
    this.#allowances.set(getAllowanceKey(accounts), new AllowanceEstimate(availableUs));
  }

  #getProfile(abi: Abi, { sender, action, sponsor = "" }: Call): CpuProfile {
    const profiles = this.#profiles.get(abi) ?? new Map<string, CpuProfile>();
    const key = `${action.action} ${sender} ${sponsor}`;
    const profile = profiles.get(key) ?? new CpuProfile();
    if (profiles.size >= MAX_PROFILE_COUNT) profiles.clear();
    this.#profiles.set(abi, profiles.set(key, profile));
    return profile;
  }

  async #requestLimit(call: Call) {
    const { maxCpuUs } = call;
    if (maxCpuUs !== undefined) {
      const status = await this.#transport.requestAnyNode<Json<NodeStatus>>({ path: "v1/status" }, CURRENT);
      return { limitUs: maxCpuUs, finalSlot: status.final_slot };
    }
    const simulation = await this.#transport.requestAnyNode<Simulation>(
      createSimulationRequest(call),
      CURRENT,
    );
    // The real draw differs from the simulated one, so a failure after it predicts nothing.
    const dependsOnDraw = simulation.warnings.some((warning) => warning.code === "failure_after_draw");
    if (simulation.outcome !== "executed" && !dependsOnDraw) throw new ExecutionError(simulation, false);
    return { limitUs: simulation.suggested_max_cpu_us, finalSlot: simulation.slot - 1, simulation };
  }

  /** A version 1 chain is asked again for each call, because it can change its protocol while a page is open. */
  async #loadSigningChain(action: Action): Promise<ChainInfo> {
    const chain = this.#findCurrentChain();
    const isUsable = !action.isEncodedFromAbi || (chain && acceptsFingerprints(chain));
    return isUsable ? this.getCachedChain() : this.loadChain(CURRENT);
  }

  /** Checks `action` against the deployed ABI, after waiting for an upgrade that is imminent. */
  async #checkDeployment(action: Action): Promise<Deployment | undefined> {
    if (!action.isEncodedFromAbi) return undefined;
    for (;;) {
      const deployment = await this.#deployments.loadDeployment(action.contract, CURRENT);
      if (deployment.lastSlot - deployment.slot >= MIN_SLOTS_BEFORE_UPGRADE) {
        checkEncoding(deployment.abi, action);
        return deployment;
      }
      await this.#client.getBlockSummary(deployment.height + 1);
    }
  }
}

/**
 * Returns whether an estimated `plan` has caused `outcome`, and a replacement is safe: a final block shows that the
 * transaction has expired, or that it has written nothing and drawn nothing.
 */
export function needsReplacement(plan: Plan, outcome: Receipt | MeterchainError): boolean {
  const { mayNeedHigherLimit = false, earliestExpiryMs = 0 } = plan;
  if (outcome instanceof MeterchainError) {
    const { code, cause } = outcome;
    if (code !== "expired") return false;
    return Date.now() < earliestExpiryMs || (cause instanceof ApiError && isEstimateRefusal(plan, cause));
  }
  if (outcome.outcome === "rejected") return ESTIMATE_REJECTION_CODES.includes(outcome.error_code ?? "");
  return mayNeedHigherLimit && hasExceededLimit(outcome) && !hasDraw(outcome);
}

/** Returns whether a plan from a node's state could avoid a refusal of the estimated `plan`. */
export function isEstimateRefusal({ hasEstimatedLimit = false }: Plan, { code }: ApiError): boolean {
  return code === "expiry_too_far" || (hasEstimatedLimit && LIMIT_REFUSAL_CODES.includes(code));
}

export function createSimulationRequest({
  sender,
  action,
  sponsor,
  passkeyCount = 0,
}: PayingAccounts & { action: JsonAction; passkeyCount?: number }): ApiRequest {
  const selectFields = ({ contract, action, args }: JsonAction) => ({ contract, action, args });
  return {
    path: "v1/simulate",
    body: {
      sender,
      ...selectFields(action),
      ...(action.leadingActions && { leading_calls: action.leadingActions.map(selectFields) }),
      ...(sponsor !== undefined && { sponsor }),
      ...(passkeyCount > 0 && { passkey_count: passkeyCount }),
    },
  };
}

export function countSlots({ parameters }: ChainInfo, seconds: number): number {
  return Math.ceil((seconds * 1e6) / parameters.slot_duration_us);
}

/** Returns the allowance that estimated limits may reserve from. A call with a higher limit waits for its expiry. */
function getReservableUs({ sender, sponsor }: CallAccounts): number {
  if (!sponsor) return Number(sender.cpu.available_us);
  return Math.min(
    Number(sender.sponsored_cpu?.available_us ?? 0),
    Number(sponsor.cpu.available_us) / SPONSOR_SHARE_DIVISOR,
  );
}

function getAllowanceKey({ sender, sponsor = "" }: PayingAccounts): string {
  return `${sender} ${sponsor}`;
}

function acceptsFingerprints(chain: ChainInfo): boolean {
  return chain.protocol_version >= FIRST_FINGERPRINT_PROTOCOL_VERSION;
}

function measureCall(abi: Abi, { action, args }: Action) {
  const type = createStructType(action, getDeclaration(abi, "actions", action).args);
  return measureArguments(type, parseValue(type, args));
}

/** `deployments` has an entry for each call. */
function createTransaction(
  { sender, action, sponsor, lifetimeSeconds = DEFAULT_LIFETIME_SECONDS }: Call,
  chain: ChainInfo,
  deployments: (Deployment | undefined)[],
  { limitUs, finalSlot, incarnation }: { limitUs: number; finalSlot: number; incarnation: number },
): Transaction {
  const slotCount = countSlots(chain, lifetimeSeconds);
  const { max_lifetime_slots } = chain.parameters;
  if (!(slotCount > 0 && slotCount <= max_lifetime_slots))
    throw new RangeError(
      `lifetimeSeconds ${lifetimeSeconds} is not between 1 and ${max_lifetime_slots} slots`,
    );
  const encodeCall = ({ contract, action, encodedArgs }: Action, index: number): TransactionCall => {
    const abi = acceptsFingerprints(chain) ? deployments.at(index)?.abi : undefined;
    const abi_fingerprint = abi && computeFingerprint(getDeclaration(abi, "actions", action).args);
    return { contract, action, args: encodedArgs, abi_fingerprint };
  };
  return {
    sender,
    ...encodeCall(action, -1),
    leading_calls: action.leadingActions?.map(encodeCall),
    max_cpu_us: limitUs,
    expiry_slot: Math.min(finalSlot + slotCount, ...deployments.map((entry) => entry?.lastSlot ?? Infinity)),
    sponsor,
    incarnation: chain.protocol_version >= FIRST_INCARNATION_PROTOCOL_VERSION ? incarnation : undefined,
  };
}
