import {
  type Abi,
  type AbiTable,
  type AbiType,
  type ChainInfo,
  type Contract,
  formatJson,
  type Row,
} from "@meterchain/client";
import { useCallback } from "preact/hooks";

import { client } from "../common/client.js";
import { Panel, QueryResult } from "../common/components.js";
import { formatInteger, formatTime } from "../common/format.js";
import { useQuery } from "../common/query.js";
import { OwedCalls } from "./calls.js";
import {
  type Column,
  Details,
  FilterInput,
  FIRST_PAGE,
  JsonValue,
  Link,
  PAGE_SIZE,
  PagedTable,
  REFRESH_INTERVAL_MS,
} from "./components.js";
import { parseKeyPrefix } from "./key-prefix.js";
import { updateParameters, useRoute } from "./route.js";
import { ScheduledCalls } from "./scheduled-calls.js";

const ROW_COLUMNS: Column<Row<Abi, string>>[] = [
  { title: "Key", renderCell: (row) => <JsonValue value={row.key} /> },
  { title: "Value", renderCell: (row) => <JsonValue value={row.value} /> },
];

export function ContractPage({ id, chain }: { id: string; chain: ChainInfo }) {
  const infoQuery = useQuery(
    useCallback(() => client.getContractInfo(id), [id]),
    REFRESH_INTERVAL_MS,
  );
  return (
    <QueryResult query={infoQuery}>
      {(info) => (
        <>
          <h1>Contract {info.name}</h1>
          {info.is_paused && (
            <p role="alert">
              This contract is paused. Its calls are refused until the operator or a moderator resumes it, and
              its tables stay readable.
            </p>
          )}
          <OwedCalls debtor={info.name} />
          <ScheduledCalls contract={info.name} slotDurationUs={chain.parameters.slot_duration_us} />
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
          <ContractInterface key={info.code_hash} name={info.name} />
        </>
      )}
    </QueryResult>
  );
}

function ContractInterface({ name }: { name: string }) {
  return (
    <QueryResult query={useQuery(useCallback(() => client.loadContract(name), [name]))}>
      {(contract) => (
        <>
          <Panel title="Actions">
            <pre>{contract.abi.actions.map(formatAction).join("\n")}</pre>
          </Panel>
          <TableBrowser contract={contract} />
        </>
      )}
    </QueryResult>
  );
}

function TableBrowser({ contract }: { contract: Contract }) {
  const { parameters } = useRoute();
  const { tables } = contract.abi;
  const table = tables.find(({ name }) => name === parameters.get("table")) ?? tables[0];
  return (
    <Panel title="Tables">
      <div class="controls">
        {tables.map(({ name }) => (
          <button
            class={name === table?.name ? "primary" : undefined}
            aria-pressed={name === table?.name}
            onClick={() => updateParameters({ table: name, prefix: "", ...FIRST_PAGE })}
          >
            {name}
          </button>
        ))}
      </div>
      {table && (
        <RowList key={table.name} contract={contract} table={table} prefix={parameters.get("prefix") ?? ""} />
      )}
    </Panel>
  );
}

function RowList({ contract, table, prefix }: { contract: Contract; table: AbiTable; prefix: string }) {
  const loadPage = useCallback(
    async (cursor?: string) => {
      const range = {
        prefix: parseKeyPrefix(table.key, prefix),
        after: cursor === undefined ? undefined : (JSON.parse(cursor) as unknown[]),
        limit: PAGE_SIZE + 1,
      };
      const rows = [];
      for await (const row of contract.scanRows(table.name, range)) rows.push(row);
      return {
        rows: rows.slice(0, PAGE_SIZE),
        nextCursor: rows.length > PAGE_SIZE ? formatJson(rows.at(-2)?.key) : undefined,
      };
    },
    [contract, table, prefix],
  );
  return (
    <>
      <FilterInput
        name="prefix"
        label="Key prefix"
        placeholder={`Key prefix: ${table.key.map(formatType).join(", ")}`}
      />
      <PagedTable columns={ROW_COLUMNS} loadPage={loadPage} refreshMs={REFRESH_INTERVAL_MS} />
    </>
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
  if ("tuple" in type) return `(${type.tuple.map(formatType).join(", ")})`;
  return "struct" in type ? type.struct.name : type.enum.name;
}
