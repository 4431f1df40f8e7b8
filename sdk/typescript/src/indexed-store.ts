/** An IndexedDB database with one object store, whose records have the key `id`. */

/** Firefox before version 115 gives the second in a private window. A full or damaged disk gives other errors. */
const DENIAL_NAMES = ["SecurityError", "InvalidStateError"];

/** The interval between the attempts at a removal that has failed, as on a full disk. */
export const WRITE_RETRY_INTERVAL_MS = 250;

/** The browser lacks IndexedDB, or denies it to this page. */
class DeniedError extends Error {}

export class IndexedStore<T extends { id: string }> {
  readonly #name: string;
  #database: Promise<IDBDatabase> | undefined;

  constructor(name: string) {
    this.#name = name;
  }

  /**
   * Runs `update` in a transaction, and returns whether that has committed, or undefined if the browser
   * lacks or denies IndexedDB. There is no timeout, after which an unread backup would count as empty.
   * The result is also false if the browser closes the database first, although the transaction may have committed.
   */
  async updateStore(
    update: (store: IDBObjectStore) => void,
    durability: IDBTransactionDurability = "relaxed",
  ): Promise<boolean | undefined> {
    const commitUpdate = async () => {
      const database = await (this.#database ??= this.#openDatabase());
      const transaction = database.transaction(this.#name, "readwrite", { durability });
      update(transaction.objectStore(this.#name));
      const event = await waitForEnd(transaction);
      return event.type === "complete";
    };
    // The browser closes the connection, for example when the player clears the site's data.
    const previousDatabase = this.#database;
    const repeatUpdate = () => {
      if (this.#database === previousDatabase) this.#database = undefined;
      return commitUpdate().catch((error: unknown) => {
        this.#database = undefined;
        return error instanceof DeniedError ? undefined : false;
      });
    };
    return commitUpdate().catch(repeatUpdate);
  }

  /** Like {@link updateStore}, but the transaction ends without this page, which may be closed or show a dialog by then. */
  commitRequests(
    addRequests: (store: IDBObjectStore) => void,
    durability?: IDBTransactionDurability,
  ): Promise<boolean | undefined> {
    return this.updateStore((store) => {
      addRequests(store);
      store.transaction.commit();
    }, durability);
  }

  /** Returns undefined if the read fails. */
  async readRecords(): Promise<T[] | undefined> {
    let request: IDBRequest<T[]> | undefined;
    const isCommitted = await this.commitRequests((store) => (request = store.getAll() as IDBRequest<T[]>));
    return isCommitted === false ? undefined : (request?.result ?? []);
  }

  /** Like {@link updateStore}, for an `update` that depends on the records. */
  async updateRecords(
    update: (records: T[], store: IDBObjectStore) => void,
    durability?: IDBTransactionDurability,
  ): Promise<boolean | undefined> {
    return this.updateStore((store) => {
      const request = store.getAll() as IDBRequest<T[]>;
      request.onsuccess = () => update(request.result, store);
    }, durability);
  }

  async #openDatabase(): Promise<IDBDatabase> {
    const databaseName = `meterchain-${this.#name}`;
    const message = `cannot open ${databaseName}`;
    let request: IDBOpenDBRequest;
    try {
      request = indexedDB.open(databaseName);
    } catch (cause) {
      throw new DeniedError(message, { cause });
    }
    return new Promise((resolve, reject) => {
      request.onupgradeneeded = () => request.result.createObjectStore(this.#name, { keyPath: "id" });
      request.onsuccess = () => resolve(request.result);
      request.onerror = () => {
        const isDenied = DENIAL_NAMES.includes(request.error?.name ?? "");
        reject(new (isDenied ? DeniedError : Error)(message, { cause: request.error }));
      };
    });
  }
}

/** After a failed write, Chromium closes the database, and a queued transaction gets neither `complete` nor `abort`. */
function waitForEnd(transaction: IDBTransaction): Promise<Event> {
  const { db: database } = transaction;
  return new Promise((resolve) => {
    const handleEnd = (event: Event) => {
      database.removeEventListener("close", handleEnd);
      resolve(event);
    };
    database.addEventListener("close", handleEnd);
    transaction.oncomplete = transaction.onabort = handleEnd;
  });
}
