export { decodeValue } from "./abi/decode.js";
export { encodeRowKey, encodeValue } from "./abi/encode.js";
export { computeFingerprint } from "./abi/fingerprint.js";
export { formatJson, isName, parseValue } from "./abi/parse.js";
export type { Abi, AbiField, AbiTable, AbiType, AbiValue, AbiVariant } from "./abi/schema.js";
export { computeUsage, createAddKeyAction, createRemoveKeyAction, createSetKeysAction } from "./account.js";
export { combineActions, listCalls } from "./calls.js";
export { Client, type SessionOptions } from "./client.js";
export type {
  ActionArgs,
  ActionResult,
  Contract,
  EventData,
  Row,
  RowQuery,
  RowRange,
  RowValue,
} from "./contract.js";
export * from "./errors.js";
export {
  type Assertion,
  formatPublicKey,
  isPasskey,
  parsePublicKey,
  SecretKey,
  type Signer,
  type SigningKey,
} from "./keys.js";
export type { HistoryFilter, PageOptions } from "./history.js";
export type * from "./models.js";
export type { PendingTransaction, TransactionWatcher } from "./outbox/watcher.js";
export { Passkey, type PasskeyOptions, type PasskeyRecord } from "./passkey.js";
export type { SendOptions } from "./planner.js";
export { type StateRootSource, verifyAccountProof, verifyRowProof } from "./proof.js";
export { parseRecoveryLink, type RecoveryLink, redeemRecoveryLink } from "./recovery-link.js";
export { type CallScope, includesEntry, listScopeContracts, listScopeEntries } from "./scope.js";
export type { RowView } from "./row-watch.js";
export type { WebSocketConstructor } from "./socket.js";
export type { ReceiptFilter, SubscriptionOptions } from "./subscription.js";
export type { TopicValue } from "./topics.js";
export { decodeTransaction, signTransaction, type Transaction, type TransactionCall } from "./transaction.js";
export type { ClientOptions, Freshness, ReadHeight } from "./transport.js";
export { getNextSettlementId, listTickets, type SettlementOptions, type Ticket } from "./tickets.js";
