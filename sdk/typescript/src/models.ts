/** The objects of the HTTP API, with its field names. They are derived from the node's own types. */

import type { components } from "./api-types.js";

type Schemas = components["schemas"];

export type ErrorBody = Schemas["ErrorBody"];
export type NodeStatus = Schemas["NodeStatus"];
export type ChainParameters = Schemas["ChainParameters"];
export type EpochInfo = Pick<Schemas["Epoch"], "protocol_version" | "epoch" | "producers" | "parameters">;
/** The chain and its current epoch. */
export type ChainInfo = Schemas["ChainInfo"];
export type RecordedInput = Schemas["RecordedInput"];

type ErrorDetails = Schemas["ErrorDetails"];
type AllFields<T> = (T extends unknown ? (value: T) => void : never) extends (value: infer All) => void
  ? All
  : never;

/** `args`, `return_value` and each event's `data` are JSON, in which wide integers are decimal strings. */
export interface Receipt extends Omit<Schemas["Receipt"], "error_details"> {
  error_details?: Partial<AllFields<ErrorDetails>>;
}

export type Simulation = Receipt & Omit<Schemas["Simulation"], keyof Receipt>;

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

/** A node that started from a snapshot knows that an earlier transaction is final, but lacks its receipt. */
export type NodeResult = TransactionResult | { status: "final"; error: ErrorBody };

export type BlockHeader = Schemas["BlockHeader"];
export type BlockSummary = Omit<Schemas["Block"], "transactions">;

export interface Block extends BlockSummary {
  transactions: Receipt[];
}

export type KeyHolders = Schemas["KeyHolders"];
/** The outcome and the bill of a transaction, with those of its events that match a subscription. */
export type EventReceipt = Schemas["BriefReceipt"] & Pick<Receipt, "id" | "events">;

export interface EventBlock extends BlockSummary {
  transactions: EventReceipt[];
}

export type AccountKey = Schemas["AccountKey"];
export type Account = Omit<Schemas["AccountInfo"], "proof">;
export type UsageWindow = Pick<Account["cpu"], "allowance_us" | "scaled_usage" | "last_charged_slot">;
export type Usage = Pick<Account["cpu"], "used_us" | "available_us">;

/** The fields of an account that the client decodes from a proof. */
export interface AccountRecord extends Pick<
  Account,
  "keys" | "threshold" | "can_deploy" | "storage_quota_bytes"
> {
  is_banned?: boolean;
  cpu: UsageWindow;
}

export type HistoryEntry = Receipt & Omit<Schemas["HistoryEntry"], keyof Receipt>;

export interface AccountHistory extends Omit<Schemas["AccountHistory"], "transactions"> {
  transactions: HistoryEntry[];
}

export interface TopicHistory extends Omit<Schemas["TopicHistory"], "transactions"> {
  transactions: HistoryEntry[];
}

/** The first attempt of a call after a draw, and whether the call is still owed. */
export type CallInfo = Schemas["CallInfo"];
export type LeadingCall = Schemas["LeadingCall"];
export type CallReceipt = Schemas["CallReceipt"];
export type FailedCall = Schemas["FailedCall"];
export type OwedCall = Schemas["OwedCall"];
export type OwedCallPage = Schemas["OwedCallPage"];

/** A call that a contract has scheduled, and that has not taken effect yet. */
export type ScheduledCall = Schemas["ScheduledCall"];
export type ScheduledCallPage = Schemas["ScheduledCallPage"];

export type AccountTotals = Schemas["AccountTotals"];

export type ActionTotal = Schemas["ActionTotal"];

export type ContractInfo = Schemas["ContractInfo"];

export interface Proof {
  /** Hex; null in a proof of absence. */
  value: string | null;
  steps: { bit_index: number; sibling: string }[];
  /** The leaf under protocol version 2, in hex. */
  entries?: { key: string; value: string }[];
  /** The leaf under protocol version 1. */
  leaf?: { key_hash: string; value_hash: string } | null;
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
  /** Makes signing check that the deployed ABI still gives `encodedArgs` for `args`, and name its fingerprint. */
  isEncodedFromAbi?: boolean;
  /** The keys that the action installs, if any, by default for its sender. Signing ties it to that account's present keys. */
  keyChange?: { account?: string; keys: AccountKey[] };
  /** The actions that run first, in the same transaction; see `combineActions`. */
  leadingActions?: Action[];
}

/** What a simulation needs of an action. */
export interface JsonAction extends Pick<Action, "contract" | "action" | "args"> {
  leadingActions?: JsonAction[] | undefined;
}
