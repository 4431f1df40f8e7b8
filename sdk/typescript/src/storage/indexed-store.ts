/** The entries that a browser's tabs share. Only IndexedDB has transactions, and writes that can be awaited. */

import { openDatabase, runTransaction } from "./database.js";
import type { Durability, Entries, EntryStore } from "./entry-store.js";

const STORE_NAME = "entries";

interface EntryRecord {
  key: string;
  text: unknown;
}

export class IndexedStore implements EntryStore {
  readonly #name: string;
  readonly #timeoutMs: number;
  #database: Promise<IDBDatabase | undefined> | undefined;

  constructor(name: string, timeoutMs: number) {
    this.#name = name;
    this.#timeoutMs = timeoutMs;
  }

  async readEntries(): Promise<Entries> {
    let entries: Entries = {};
    await this.#runTransaction("readonly", "relaxed", (store, commit) => {
      requestEntries(store, (result) => (entries = result));
      commit();
    });
    return entries;
  }

  async writeEntry(
    key: string,
    text: string | undefined,
    durability: Durability = "relaxed",
  ): Promise<Entries> {
    let entries: Entries = {};
    await this.#runTransaction("readwrite", durability, (store, commit) => {
      if (text === undefined) store.delete(key);
      else store.put({ key, text });
      requestEntries(store, (result) => (entries = result));
      commit();
    });
    this.#announceWrite();
    return entries;
  }

  async updateEntries<T>(update: (entries: Entries) => T): Promise<T> {
    let value: T | undefined;
    await this.#runTransaction("readwrite", "strict", (store, commit) => {
      requestEntries(store, (previous) => {
        const entries = { ...previous };
        value = update(entries);
        for (const key of Object.keys(previous)) if (!(key in entries)) store.delete(key);
        for (const [key, text] of Object.entries(entries))
          if (text !== previous[key]) store.put({ key, text });
        commit();
      });
    });
    this.#announceWrite();
    return value as T;
  }

  watchEntries(listener: () => void, signal: AbortSignal): void {
    const channel = new BroadcastChannel(this.#name);
    channel.onmessage = listener;
    signal.addEventListener("abort", () => channel.close());
    // A page that the Back button restores has missed the messages.
    addEventListener("pageshow", listener, { signal });
  }

  #announceWrite(): void {
    const channel = new BroadcastChannel(this.#name);
    channel.postMessage(null);
    channel.close();
  }

  #runTransaction(
    mode: IDBTransactionMode,
    durability: Durability,
    addRequests: (store: IDBObjectStore, commit: () => void) => void,
  ): Promise<void> {
    const createTransaction = async () => {
      const database = (this.#database ??= openDatabase(this.#name, (newDatabase) =>
        newDatabase.createObjectStore(STORE_NAME, { keyPath: "key" }),
      ));
      try {
        return (await database)?.transaction(STORE_NAME, mode, { durability });
      } catch (error) {
        if (this.#database === database) this.#database = undefined;
        throw error;
      }
    };
    return runTransaction(
      this.#name,
      this.#timeoutMs,
      // The connection closes when the database is deleted, or the player clears the site's data.
      () => createTransaction().catch(createTransaction),
      (transaction, commit) => addRequests(transaction.objectStore(STORE_NAME), commit),
    );
  }
}

function requestEntries(store: IDBObjectStore, onEntries: (entries: Entries) => void): void {
  const request = store.getAll() as IDBRequest<EntryRecord[]>;
  request.onsuccess = () => onEntries(Object.fromEntries(request.result.map(({ key, text }) => [key, text])));
}
