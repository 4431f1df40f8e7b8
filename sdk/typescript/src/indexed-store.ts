/** An IndexedDB database with one object store, whose records have the key `id`. */

export class IndexedStore<T extends { id: string }> {
  readonly #name: string;
  #database: Promise<IDBDatabase> | undefined;

  constructor(name: string) {
    this.#name = name;
  }

  /**
   * Runs `update` in a transaction, and returns whether that has committed, or undefined if it could not start,
   * because the browser may deny IndexedDB. There is no timeout, after which an unread backup would count as empty.
   */
  async updateStore(
    update: (store: IDBObjectStore) => void,
    durability: IDBTransactionDurability = "relaxed",
  ): Promise<boolean | undefined> {
    const commitUpdate = async () => {
      const database = await (this.#database ??= this.#openDatabase());
      const transaction = database.transaction(this.#name, "readwrite", { durability });
      update(transaction.objectStore(this.#name));
      return new Promise<Event>((resolve) => (transaction.oncomplete = transaction.onabort = resolve));
    };
    // The browser closes the connection, for example when the player clears the site's data.
    const previousDatabase = this.#database;
    const repeatUpdate = () => {
      if (this.#database === previousDatabase) this.#database = undefined;
      return commitUpdate().catch(() => (this.#database = undefined));
    };
    const event = await commitUpdate().catch(repeatUpdate);
    return event && event.type === "complete";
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

  async readRecords(): Promise<T[]> {
    let request: IDBRequest<T[]> | undefined;
    const isCommitted = await this.commitRequests((store) => (request = store.getAll() as IDBRequest<T[]>));
    return isCommitted ? (request?.result ?? []) : [];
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

  #openDatabase(): Promise<IDBDatabase> {
    const databaseName = `meterchain-${this.#name}`;
    return new Promise((resolve, reject) => {
      const request = indexedDB.open(databaseName);
      request.onupgradeneeded = () => request.result.createObjectStore(this.#name, { keyPath: "id" });
      request.onsuccess = () => resolve(request.result);
      request.onerror = () => reject(new Error(`cannot open ${databaseName}`, { cause: request.error }));
    });
  }
}
