import type { Abi, AbiType, ChainInfo, Contract, Row } from "@meterchain/client";
import { useCallback, useState } from "preact/hooks";

import { client } from "../common/client.js";
import { Panel, QueryResult } from "../common/components.js";
import { formatInteger, formatTime } from "../common/format.js";
import { useQuery } from "../common/query.js";
import { type Column, Details, JsonValue, Link, PAGE_SIZE, PagedTable } from "./components.js";

const ROW_COLUMNS: Column<Row<Abi, string>>[] = [
  { title: "Key", renderCell: (row) => <JsonValue value={row.key} /> },
  { title: "Value", renderCell: (row) => <JsonValue value={row.value} /> },
];

export function ContractPage({ id, chain }: { id: string; chain: ChainInfo }) {
  const infoQuery = useQuery(useCallback(() => client.getContractInfo(id), [id]));
  const contractQuery = useQuery(useCallback(() => client.loadContract(id), [id]));
  return (
    <QueryResult query={infoQuery}>
      {(info) => (
        <>
          <h1>Contract {info.name}</h1>
          <Panel title="Deployment">
            <Details
              values={{
                Account: <Link to="accounts" id={info.name} />,
                Storage: `${formatInteger(info.storage_used_bytes)} of ${formatInteger(info.storage_quota_bytes)} bytes`,
                Versions: info.versions.map(({ code_hash, activation_slot }) => (
                  <div>
                    <code>{code_hash}</code> from{" "}
                    {formatTime(activation_slot * chain.parameters.slot_duration_us)}
                  </div>
                )),
              }}
            />
          </Panel>
          <QueryResult query={contractQuery}>
            {(contract) => (
              <>
                <Panel title="Actions">
                  <pre>{contract.abi.actions.map(formatAction).join("\n")}</pre>
                </Panel>
                <TableBrowser contract={contract} />
              </>
            )}
          </QueryResult>
        </>
      )}
    </QueryResult>
  );
}

function TableBrowser({ contract }: { contract: Contract }) {
  const [table, setTable] = useState(contract.abi.tables[0]?.name ?? "");
  const loadPage = useCallback(
    async (after?: unknown[]) => {
      const rows = [];
      for await (const row of contract.scanRows(table, { after, limit: PAGE_SIZE + 1 })) rows.push(row);
      return {
        rows: rows.slice(0, PAGE_SIZE),
        nextCursor: rows.length > PAGE_SIZE ? rows.at(-2)?.key : undefined,
      };
    },
    [contract, table],
  );
  return (
    <Panel title="Tables">
      <div class="controls">
        {contract.abi.tables.map(({ name }) => (
          <button
            class={name === table ? "primary" : undefined}
            aria-pressed={name === table}
            onClick={() => setTable(name)}
          >
            {name}
          </button>
        ))}
      </div>
      {table && <PagedTable key={table} columns={ROW_COLUMNS} loadPage={loadPage} />}
    </Panel>
  );
}

function formatAction({ name, args, returns }: Abi["actions"][number]): string {
  const parameters = args.map((field) => `${field.name}: ${formatType(field.type)}`).join(", ");
  return `${name}(${parameters})${returns === "unit" ? "" : ` -> ${formatType(returns)}`}`;
}

function formatType(type: AbiType): string {
  if (typeof type === "string") return type;
  if ("option" in type) return `option<${formatType(type.option)}>`;
  if ("list" in type) return `list<${formatType(type.list)}>`;
  if ("array" in type) return `[${formatType(type.array.element)}; ${type.array.length}]`;
  return "struct" in type ? type.struct.name : type.enum.name;
}
