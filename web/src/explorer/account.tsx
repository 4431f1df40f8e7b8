import {
  type Account,
  type AccountKey,
  ApiError,
  type ChainInfo,
  formatPublicKey,
  isPasskey,
  listScopeEntries,
} from "@meterchain/client";
import { useCallback, useState } from "preact/hooks";

import { client } from "../common/client.js";
import { Panel, QueryResult, Statistics } from "../common/components.js";
import { formatMicroseconds, formatTime } from "../common/format.js";
import { omitOutdated, useQuery } from "../common/query.js";
import { AccountHistory } from "./account-history.js";
import { RolePanel, SponsoredWindows, SponsorshipPanel } from "./account-roles.js";
import { OwedCalls } from "./calls.js";
import { type Column, formatCalls, Link, REFRESH_INTERVAL_MS, Table } from "./components.js";
import { RefillChart } from "./refill-chart.js";

/** The account's latest action among this many transactions gives the preset limit. */
const ACTION_SEARCH_LIMIT = 100;

/** Returns the limit that a client would request for the account's latest action, on which its retry time depends. */
async function loadPresetLimit(name: string) {
  const { transactions } = await client.getAccountHistory(name, { limit: ACTION_SEARCH_LIMIT });
  const latest = transactions.find(({ sender, contract }) => sender === name && contract !== "system");
  if (!latest) return undefined;
  const { contract, action, args, leading_calls: leadingActions } = latest;
  try {
    const simulation = await client.simulateAction(name, { contract, action, args, leadingActions });
    if (simulation.outcome !== "executed") return undefined;
    return { label: formatCalls(latest), limitUs: simulation.suggested_max_cpu_us };
  } catch (error) {
    // The account is banned, or the contract has changed.
    if (error instanceof ApiError && !error.retryable) return undefined;
    throw error;
  }
}

export function AccountPage({ id, chain: { parameters } }: { id: string; chain: ChainInfo }) {
  const preset = omitOutdated(useQuery(useCallback(() => loadPresetLimit(id), [id]))).data;
  const [typedLimit, setTypedLimit] = useState<string>();
  const limitText = typedLimit ?? String(preset?.limitUs ?? "");
  const digits = limitText.trim().replace(/[, ](?=\d{3})/g, "");
  const requiredUs = /^\d{1,19}$/.test(digits) ? BigInt(digits) : undefined;
  const loadAccount = useCallback(() => client.getAccount(id, { requiredUs }), [id, requiredUs]);
  const query = useQuery(loadAccount, REFRESH_INTERVAL_MS);
  const { slot_duration_us } = parameters;
  const describeAvailability = useCallback(
    ({ is_banned, slot }: Account, windows: Account["cpu"][]) => {
      if (is_banned) return "cannot be used while the account is banned.";
      if (digits === "") return "must be entered to see when it is available.";
      if (requiredUs === undefined) return "is not a whole number of at most 19 digits.";
      const retrySlot = Math.max(...windows.map((window) => window.retry_slot ?? Infinity));
      if (retrySlot === Infinity) return "exceeds the allowance.";
      return retrySlot <= slot
        ? "is available now."
        : `is available from ${formatTime(retrySlot * slot_duration_us)}.`;
    },
    [digits, requiredUs, slot_duration_us],
  );
  const keyColumns: Column<AccountKey>[] = [
    { title: "Public key", renderCell: (key) => <code>{formatPublicKey(key.public_key)}</code> },
    { title: "Kind", renderCell: (key) => (isPasskey(key.public_key) ? "passkey" : "Ed25519") },
    {
      title: "Scope",
      renderCell: ({ scope }) =>
        scope === "full"
          ? "full"
          : `${listScopeEntries(scope.session).join(", ")} until ${formatTime(scope.session.expiry_slot * parameters.slot_duration_us)}`,
    },
  ];
  return (
    <QueryResult query={query}>
      {(account) => (
        <>
          <h1>Account {account.name}</h1>
          {account.is_banned && (
            <p role="alert">
              This account is banned. Nodes refuse its transactions until the operator or a moderator lifts
              the ban.
            </p>
          )}
          {(account.can_deploy || account.storage_quota_bytes > 0n) && (
            <Link to="contracts" id={id} label="Show its contract" />
          )}
          <Statistics
            values={{
              "CPU allowance": formatMicroseconds(account.cpu.allowance_us),
              Used: formatMicroseconds(account.cpu.used_us),
              Available: formatMicroseconds(account.cpu.available_us),
              ...(account.unpaid_us && { Unpaid: formatMicroseconds(account.unpaid_us) }),
            }}
          />
          <OwedCalls sender={id} />
          {account.role && <RolePanel role={account.role} />}
          {account.sponsorship && <SponsorshipPanel sponsor={account} sponsorship={account.sponsorship} />}
          <Panel title="Allowance refill while idle">
            <RefillChart account={account} parameters={parameters} />
            <label class="controls">
              A limit of
              <input
                inputMode="numeric"
                size={10}
                value={limitText}
                onInput={(event) => setTypedLimit(event.currentTarget.value)}
              />
              <output>
                µs without a sponsor{" "}
                {query.isOutdated ? "is being checked…" : describeAvailability(account, [account.cpu])}
              </output>
            </label>
            {preset && typedLimit === undefined && (
              <p class="note">
                That is the limit which a client now requests for {preset.label}, the account's latest action.
                Another action has another limit, and so another time.
              </p>
            )}
          </Panel>
          <SponsoredWindows name={id} requiredUs={requiredUs} describeAvailability={describeAvailability} />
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
