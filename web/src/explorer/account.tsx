import type { AccountKey, ChainInfo } from "@meterchain/client";
import { useCallback, useState } from "preact/hooks";

import { client } from "../common/client.js";
import { Panel, QueryResult, Statistics } from "../common/components.js";
import { formatMicroseconds, formatTime } from "../common/format.js";
import { useQuery } from "../common/query.js";
import { AccountHistory } from "./account-history.js";
import { type Column, Link, REFRESH_INTERVAL_MS, Table } from "./components.js";
import { RefillChart } from "./refill-chart.js";

export function AccountPage({ id, chain: { parameters } }: { id: string; chain: ChainInfo }) {
  const loadAccount = useCallback(() => client.getAccount(id), [id]);
  const keyColumns: Column<AccountKey>[] = [
    { title: "Public key", renderCell: (key) => <code>{key.public_key}</code> },
    {
      title: "Scope",
      renderCell: ({ scope }) =>
        scope === "full"
          ? "full"
          : `${scope.session.contract} until ${formatTime(scope.session.expiry_slot * parameters.slot_duration_us)}`,
    },
  ];
  return (
    <QueryResult query={useQuery(loadAccount, REFRESH_INTERVAL_MS)}>
      {(account) => (
        <>
          <h1>Account {account.name}</h1>
          {(account.can_deploy || account.storage_quota_bytes > 0n) && (
            <Link to="contracts" id={id} label="Show its contract" />
          )}
          <Statistics
            values={{
              "CPU allowance": formatMicroseconds(account.cpu.allowance_us),
              Used: formatMicroseconds(account.cpu.used_us),
              Available: formatMicroseconds(account.cpu.available_us),
            }}
          />
          <Panel title="Allowance refill while idle">
            <RefillChart account={account} parameters={parameters} />
            <RetryCalculator name={id} slotDurationUs={parameters.slot_duration_us} />
          </Panel>
          <Panel title="Keys">
            <Table columns={keyColumns} rows={account.keys} />
            <p class="note">Threshold of full keys: {account.threshold}.</p>
          </Panel>
          <AccountHistory name={id} />
        </>
      )}
    </QueryResult>
  );
}

function RetryCalculator({ name, slotDurationUs }: { name: string; slotDurationUs: number }) {
  const [text, setText] = useState("5000");
  const loadAnswer = useCallback(async () => {
    const digits = text.trim().replace(/[, ](?=\d{3})/g, "");
    if (!/^\d{1,19}$/.test(digits)) return "is not a whole number of at most 19 digits.";
    const { cpu, slot } = await client.getAccount(name, { requiredUs: BigInt(digits) });
    if (typeof cpu.retry_slot !== "number") return "exceeds the allowance.";
    return cpu.retry_slot <= slot
      ? "is available now."
      : `is available from ${formatTime(cpu.retry_slot * slotDurationUs)}.`;
  }, [name, text, slotDurationUs]);
  return (
    <label class="controls">
      A limit of
      <input
        inputMode="numeric"
        size={10}
        value={text}
        onInput={(event) => setText(event.currentTarget.value)}
      />
      <output>µs {useQuery(loadAnswer, REFRESH_INTERVAL_MS).data}</output>
    </label>
  );
}
