/** A map of text entries whose operations are atomic for all of its clients. */

import { MeterchainError } from "../errors.js";

export type Entries = Record<string, unknown>;

/** A `strict` write has reached the disk when it resolves. A `relaxed` one survives a crash of the browser, but not a loss of power. */
export type Durability = "strict" | "relaxed";

/** Each method throws a {@link StorageError} if the storage fails. */
export interface EntryStore {
  readEntries(): Promise<Entries>;
  /** Sets the entry `key`, or removes it if `text` is undefined, and returns all entries. */
  writeEntry(key: string, text: string | undefined, durability?: Durability): Promise<Entries>;
  /** Stores the changes that `update` makes to its argument, and returns its value. */
  updateEntries<T>(update: (entries: Entries) => T): Promise<T>;
  /** Calls `listener` after a write in any tab, until `signal` aborts. */
  watchEntries(listener: () => void, signal: AbortSignal): void;
}

export class StorageError extends MeterchainError {
  /** Whether the failed write may have taken effect. */
  readonly mayBeWritten: boolean;
  /** Whether the storage could not be opened, as in a page that has none. */
  readonly isDenied: boolean;

  constructor(
    message: string,
    {
      cause,
      mayBeWritten = false,
      isDenied = false,
    }: ErrorOptions & { mayBeWritten?: boolean; isDenied?: boolean } = {},
  ) {
    super("storage_failed", message, { cause });
    this.mayBeWritten = mayBeWritten;
    this.isDenied = isDenied;
  }
}

/** Keeps the entries as properties of an object, which one thread accesses. */
export class ObjectStore implements EntryStore {
  readonly #entries: Entries;

  constructor(entries: Entries) {
    this.#entries = entries;
  }

  readEntries(): Promise<Entries> {
    return this.updateEntries((entries) => entries);
  }

  writeEntry(key: string, text: string | undefined): Promise<Entries> {
    return this.updateEntries((entries) => {
      if (text === undefined) Reflect.deleteProperty(entries, key);
      else entries[key] = text;
      return entries;
    });
  }

  updateEntries<T>(update: (entries: Entries) => T): Promise<T> {
    try {
      return Promise.resolve(update(this.#entries));
    } catch (cause) {
      return Promise.reject(new StorageError(`the option storage has failed: ${String(cause)}`, { cause }));
    }
  }

  watchEntries(): void {
    // An object reports no changes.
  }
}

/** Returns what follows `prefix` in each key that has it. */
export function listSuffixes(entries: Entries, prefix: string): string[] {
  return Object.keys(entries)
    .filter((key) => key.startsWith(prefix))
    .map((key) => key.slice(prefix.length));
}

/** Returns the JSON value of the entry `key`, or undefined if there is none. */
export function parseEntry(entries: Entries, key: string): unknown {
  const text = entries[key];
  return typeof text === "string" ? JSON.parse(text) : undefined;
}

/** For a `catch` whose caller carries on without the storage. */
export function ignoreStorageError(error: unknown): undefined {
  if (!(error instanceof StorageError)) throw error;
  return undefined;
}
