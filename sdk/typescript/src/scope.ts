/** The calls that a session key may sign, or that a sponsor pays for. */

/** One whole contract, or a list whose entries are `contract` or `contract:action`. */
export interface CallScope {
  contract?: string;
  calls?: string[];
}

export function listScopeEntries({ contract, calls = [] }: CallScope): string[] {
  return contract === undefined ? calls : [contract];
}

/** Returns the distinct contracts of which `scope` has at least one action. */
export function listScopeContracts(scope: CallScope): string[] {
  return [...new Set(listScopeEntries(scope).map((entry) => splitEntry(entry).contract))];
}

/** Returns whether `scope` has every call that `entry` stands for. */
export function includesEntry(scope: CallScope, entry: string): boolean {
  const entries = listScopeEntries(scope);
  return entries.includes(entry) || entries.includes(splitEntry(entry).contract);
}

function splitEntry(entry: string): { contract: string; action: string | null } {
  const index = entry.indexOf(":");
  return index < 0
    ? { contract: entry, action: null }
    : { contract: entry.slice(0, index), action: entry.slice(index + 1) };
}
