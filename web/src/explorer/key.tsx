import { useCallback } from "preact/hooks";

import { client } from "../common/client.js";
import { Panel, QueryResult } from "../common/components.js";
import { useQuery } from "../common/query.js";
import { type Column, Link, Table } from "./components.js";

const COLUMNS: Column<string>[] = [
  { title: "Account", renderCell: (name) => <Link to="accounts" id={name} /> },
];

async function loadHolders(publicKey: string): Promise<string[]> {
  const names = [];
  for await (const name of client.listKeyHolders(publicKey)) names.push(name);
  return names;
}

export function KeyPage({ id }: { id: string }) {
  return (
    <QueryResult query={useQuery(useCallback(() => loadHolders(id), [id]))}>
      {(names) => (
        <>
          <h1>Public key</h1>
          <Panel title="Accounts">
            <code>{id}</code>
            <Table columns={COLUMNS} rows={names} />
            <p class="note">
              These accounts have it as a full key. Any account can add a key that it has seen.
            </p>
          </Panel>
        </>
      )}
    </QueryResult>
  );
}
