/** Moves the pending transactions that releases up to 0.4.0 have stored into the store of calls. */

import { type Entries, type EntryStore, listSuffixes } from "../storage/entry-store.js";
import { removeLegacyRecords } from "../storage/legacy-storage.js";
import { decodeTransaction } from "../transaction.js";
import { hashIntent, listCallIds, parseCallId, type StoredTransaction, writeCall } from "./call-records.js";

/** `ID` holds `CHAIN_ID TRANSACTION`, and from release 0.4.0 on `CALL_ID`, and `pruned` if no node knows the outcome. */
const PENDING_PREFIX = "meterchain/pending/";
/** `ID` without a pending entry shows that the transaction was collected, although its backup may remain. */
const BACKUP_MARKER_PREFIX = "meterchain/backup/";
/** Without its `CALL_ID`, an open page of release 0.4.0 signs no replacement. */
const RUNNING_CALL_PREFIX = "meterchain/call/";
/** `ID` is in the new store for good, because a crash can undo the removal of an imported entry. */
const IMPORTED_PREFIX = "meterchain/imported/";
const IMPORTED_CLIENT_ID = "imported";
export const BACKUP_NAME = "outbox";

/** A copy of a pending entry, or the record of its removal. */
export type BackupRecord = (StoredTransaction & { callId: string }) | { id: string; removalTimeMs: number };

export function isImportedCall(callId: string): boolean {
  return parseCallId(callId).clientId === IMPORTED_CLIENT_ID;
}

export async function importLegacyCalls(
  store: EntryStore,
  legacyEntries: Entries,
  backups: BackupRecord[],
  timeoutMs: number,
): Promise<void> {
  const calls = new Map<string, StoredTransaction & { callId?: string | undefined; isPruned?: boolean }>();
  for (const backup of backups)
    if ("callId" in backup && !(BACKUP_MARKER_PREFIX + backup.id in legacyEntries))
      calls.set(backup.id, backup);
  for (const id of listSuffixes(legacyEntries, PENDING_PREFIX)) {
    const [chainId = "", transaction, callId, state] = String(legacyEntries[PENDING_PREFIX + id]).split(" ");
    if (transaction) calls.set(id, { id, chainId, transaction, callId, isPruned: state === "pruned" });
  }
  const ids = new Set([...calls.keys(), ...backups.map(({ id }) => id)]);
  if (ids.size === 0) return;
  const removedIds = backups.filter((backup) => "removalTimeMs" in backup).map(({ id }) => id);
  for (const id of removedIds) calls.delete(id);
  const getCallKey = (id: string) => RUNNING_CALL_PREFIX + (calls.get(id)?.callId ?? "");
  // A running call may be replacing its backup with the record of a refusal.
  const obsoleteBackupIds = backups.map(({ id }) => id).filter((id) => !(getCallKey(id) in legacyEntries));

  await store.updateEntries((entries) => {
    // An open page has reported the outcome since the import.
    for (const callId of listCallIds(entries))
      if (removedIds.some((id) => callId.endsWith(`/${IMPORTED_CLIENT_ID}/${id}`)))
        writeCall(entries, callId, undefined);
    for (const id of ids) {
      const call = calls.get(id);
      if (call && !(IMPORTED_PREFIX + id in entries)) {
        const { chainId, transaction, isPruned } = call;
        const callId = `${hashIntent(decodeTransaction(call))}/${IMPORTED_CLIENT_ID}/${id}`;
        writeCall(entries, callId, {
          timeMs: Date.now(),
          transaction: { chainId, id, transaction },
          isPruned,
        });
      }
      entries[IMPORTED_PREFIX + id] = "";
    }
  });
  // A page of release 0.4.0 takes a marker without its entry for a removal.
  for (const id of ids)
    for (const key of [getCallKey(id), BACKUP_MARKER_PREFIX + id, PENDING_PREFIX + id])
      Reflect.deleteProperty(legacyEntries, key);
  await removeLegacyRecords(BACKUP_NAME, obsoleteBackupIds, timeoutMs);
}
