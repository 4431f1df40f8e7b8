/** The objects of the HTTP API, with its field names. */

export interface ErrorBody {
  code: string;
  message: string;
  retryable: boolean;
  details: Record<string, unknown>;
}

export interface NodeStatus {
  chain_id: string;
  ready: boolean;
  stale: boolean;
  /** The age of the final block, measured by the node. */
  age_ms: number;
  /** The oldest block that the node has. */
  first_height: number;
  final_height: number;
  final_slot: number;
  final_block_id: string;
  state_root: string;
  pending_count: number;
  pending_bill_us: bigint;
  version: string;
}

export interface ChainParameters {
  window_slots: number;
  precision: number;
  slot_duration_us: number;
  max_lifetime_slots: number;
  min_fuel_per_us: number;
  max_fuel_per_us: number;
  min_transaction_cpu_us: number;
  max_transaction_cpu_us: number;
  fuel_per_slot: number;
  max_block_bytes: number;
  deployment_delay_slots: number;
}

export interface EpochInfo {
  protocol_version: number;
  epoch: number;
  /** In leader order. */
  producers: { name: string; public_key: string; seed_key: string }[];
  parameters: ChainParameters;
}

/** The chain and its current epoch. */
export interface ChainInfo extends EpochInfo {
  chain_id: string;
  is_devnet: boolean;
}

export type RecordedInput = { kind: "time" | "cpu"; value: number } | { kind: "random"; value: string };

/** `args`, `return_value` and each event's `data` are JSON, in which wide integers are decimal strings. */
export interface Receipt {
  id: string;
  height: number;
  slot: number;
  sender: string;
  contract: string;
  action: string;
  args: unknown;
  args_hex?: string;
  max_cpu_us: number;
  outcome: "executed" | "failed" | "rejected";
  error_code: string | null;
  error_details?: { contract?: string; code?: number; name?: string | null; checkpoint_index?: number };
  cpu_us: number;
  charged_us: number;
  fuel: number;
  inputs: RecordedInput[];
  return_value: unknown;
  return_value_hex?: string;
  events: { contract: string; name: string; data: unknown; data_hex?: string }[];
}

export interface Simulation extends Receipt {
  suggested_max_cpu_us: number;
  warnings: { code: string; message: string }[];
}

/** The form of a line of `meterchain tx sign`. */
export interface SignedTransaction {
  id: string;
  /** Base64. */
  transaction: string;
}

export type TransactionResult = { id: string } & (
  | { status: "final"; receipt: Receipt }
  | { status: "refused"; error: ErrorBody }
  | { status: "pending" | "expired" | "unknown" }
);

export interface BlockHeader {
  height: number;
  slot: number;
  time_us: number;
  id: string;
  parent_id: string;
  producer: string;
  state_root: string;
  epoch: number;
  view: number;
  seed: string;
}

export interface BlockSummary extends BlockHeader {
  transaction_count: number;
  charged_us: number;
}

export interface Block extends BlockSummary {
  transactions: Receipt[];
}

export interface AccountKey {
  public_key: string;
  scope: "full" | { session: { contract: string; expiry_slot: number } };
}

export interface UsageWindow {
  allowance_us: bigint;
  scaled_usage: bigint;
  last_charged_slot: number;
}

export interface Usage {
  used_us: bigint;
  available_us: bigint;
}

/** The part of an account that is stored in the state, and that a proof covers. */
export interface AccountRecord {
  cpu: UsageWindow;
  keys: AccountKey[];
  threshold: number;
  can_deploy: boolean;
  storage_quota_bytes: bigint;
}

export interface Account extends AccountRecord {
  name: string;
  height: number;
  slot: number;
  cpu: UsageWindow & Usage & { retry_slot?: number | null };
}

export interface HistoryEntry extends Receipt {
  time_us: number;
  scaled_usage_after: bigint;
  /** Null for a rejection, which is not charged. */
  used_us_after: bigint | null;
}

export interface AccountHistory {
  name: string;
  height: number;
  /** Above 0 if no reachable node has the blocks before this height, so that older transactions are missing. */
  first_height: number;
  next_cursor: string | null;
  transactions: HistoryEntry[];
}

export interface ContractInfo {
  name: string;
  height: number;
  slot: number;
  code_hash: string | null;
  versions: { activation_slot: number; code_hash: string }[];
  storage_used_bytes: bigint;
  storage_quota_bytes: bigint;
}

export interface Proof {
  /** Hex; null in a proof of absence. */
  value: string | null;
  steps: { bit_index: number; sibling: string }[];
  leaf: { key_hash: string; value_hash: string } | null;
}

/** `T` as the node sends it, with a decimal string for each `bigint`. */
export type Json<T> = T extends bigint ? string : T extends object ? { [Key in keyof T]: Json<T[Key]> } : T;

/** An action with checked arguments, ready to be simulated or signed. */
export interface Action {
  contract: string;
  action: string;
  args: unknown;
  /** The Borsh encoding of `args`. */
  encodedArgs: Uint8Array;
  /** Makes signing check that the deployed ABI still gives `encodedArgs` for `args`. */
  isEncodedFromAbi?: boolean;
}
