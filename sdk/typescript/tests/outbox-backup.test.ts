/** The pruning of the outbox's backup, on a fake clock and with a map in place of IndexedDB. */

import { expect, onTestFinished, test, vi } from "vitest";

import { IndexedStore } from "../src/indexed-store.js";
import { OutboxBackup } from "../src/outbox-backup.js";
import { TransactionStore } from "../src/transaction-store.js";

test.each([
  ["a later removal", (backup: OutboxBackup) => backup.removeRecord("recent")],
  ["a page load", (backup: OutboxBackup) => backup.restoreTransactions()],
])("%s deletes only the removal records that are over ten minutes old", async (_, pruneRecords) => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers().restoreAllMocks());
  const records = new Map<string, { id: string }>();
  const objectStore = {
    put: (record: { id: string }) => records.set(record.id, record),
    delete: (id: string) => records.delete(id),
    getAll: () => ({ result: [...records.values()] }),
    transaction: { commit: vi.fn() },
  } as unknown as IDBObjectStore;
  vi.spyOn(IndexedStore.prototype, "updateStore").mockImplementation((update) => {
    update(objectStore);
    return Promise.resolve(true);
  });
  const store = new TransactionStore(undefined);
  vi.spyOn(store, "hasTransaction").mockImplementation((id) => id === "pending");
  objectStore.put({ id: "pending", callId: "call" });

  const backup = new OutboxBackup(store);
  await backup.removeRecord("old");
  vi.advanceTimersByTime(600_000);
  await backup.removeRecord("recent");
  await vi.advanceTimersByTimeAsync(0);
  expect([...records.keys()]).toEqual(["pending", "old", "recent"]);
  vi.advanceTimersByTime(60_000);
  await pruneRecords(backup);
  await vi.advanceTimersByTimeAsync(0);
  expect([...records.keys()]).toEqual(["pending", "recent"]);
});
