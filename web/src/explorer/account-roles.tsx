/** An account's delegated rights, what it sponsors, and its windows with its sponsors. */

import { type Account, listScopeContracts, listScopeEntries } from "@meterchain/client";
import { useCallback } from "preact/hooks";

import { client } from "../common/client.js";
import { Panel, QueryResult } from "../common/components.js";
import { formatInteger, formatMicroseconds } from "../common/format.js";
import { omitOutdated, useQuery } from "../common/query.js";
import { type Column, Details, FilterInput, Link, REFRESH_INTERVAL_MS, Table } from "./components.js";
import { findContract } from "./find-contract.js";
import { useRoute } from "./route.js";

/** The sponsors of this many latest transactions are listed. */
const SPONSOR_SEARCH_LIMIT = 100;

export function RolePanel({
  role: { rights, available_action_count },
}: {
  role: NonNullable<Account["role"]>;
}) {
  const limit = `with an allowance of up to ${formatMicroseconds(rights.max_allowance_us)}`;
  const descriptions = [
    rights.can_create_accounts && `Create accounts ${limit}`,
    rights.can_recover && `Recover accounts ${limit}`,
    rights.can_raise_allowances && `Raise allowances to ${formatMicroseconds(rights.max_allowance_us)}`,
    rights.can_ban && "Ban and unban accounts",
    rights.can_pause && "Pause and resume contracts",
  ];
  return (
    <Panel title="Role">
      <Details
        values={{
          Rights: descriptions.map((description) => description && <div>{description}</div>),
          "Uses left": `${formatInteger(available_action_count)} of ${formatInteger(rights.actions_per_day)} a day`,
        }}
      />
    </Panel>
  );
}

interface SponsorshipProps {
  sponsor: Account;
  sponsorship: NonNullable<Account["sponsorship"]>;
}

export function SponsorshipPanel({ sponsor, sponsorship }: SponsorshipProps) {
  const restriction = useQuery(useCallback(() => findRestriction(sponsor), [sponsor])).data;
  return (
    <Panel title="Sponsorship">
      <Details
        values={{
          "Offer for": listScopeEntries(sponsorship).map((entry) => (
            <div key={entry}>
              <Link to="contracts" id={entry.replace(/:.*/, "")} label={entry} />
            </div>
          )),
          "For each player": `${formatMicroseconds(sponsorship.player_allowance_us)} a day`,
        }}
      />
      <p class={restriction ? "warning" : "note"}>
        {restriction
          ? `It pays for nothing while ${restriction}.`
          : "What it pays is charged to its own allowance."}
      </p>
    </Panel>
  );
}

interface SponsoredWindow {
  sponsor: Account;
  window: Account["cpu"];
  availability: string;
}

const WINDOW_COLUMNS: Column<SponsoredWindow>[] = [
  { title: "Sponsor", renderCell: ({ sponsor }) => <Link to="accounts" id={sponsor.name} /> },
  {
    title: "Pays for",
    renderCell: ({ sponsor }) => listScopeEntries(sponsor.sponsorship ?? {}).join(", ") || "nothing",
  },
  {
    title: "Allowance",
    isNumeric: true,
    renderCell: ({ window }) => formatMicroseconds(window.allowance_us),
  },
  { title: "Used", isNumeric: true, renderCell: ({ window }) => formatMicroseconds(window.used_us) },
  {
    title: "Available",
    isNumeric: true,
    renderCell: ({ window }) => formatMicroseconds(window.available_us),
  },
  {
    title: "Sponsor has",
    isNumeric: true,
    renderCell: ({ sponsor }) => formatMicroseconds(sponsor.cpu.available_us),
  },
  { title: "The limit", renderCell: ({ availability }) => availability },
];

interface SponsoredWindowsProps {
  name: string;
  requiredUs: bigint | undefined;
  /** Says when `requiredUs` is available in all of `windows`. */
  describeAvailability: (account: Account, windows: Account["cpu"][]) => string;
}

/** Says why `sponsor` pays for nothing, whatever its allowance. */
async function findRestriction({ is_banned, sponsorship }: Account): Promise<string | undefined> {
  if (!sponsorship) return undefined;
  if (is_banned) return "the sponsor is banned";
  const contracts = await Promise.all(listScopeContracts(sponsorship).map(findContract));
  if (!contracts.every((contract) => contract?.is_paused)) return undefined;
  return contracts.length > 1 ? "the contracts are paused" : "the contract is paused";
}

export function SponsoredWindows({ name, requiredUs, describeAvailability }: SponsoredWindowsProps) {
  const typedSponsor = (useRoute().parameters.get("sponsor") ?? "").trim().toLowerCase();
  const loadWindows = useCallback(async () => {
    const { transactions } = await client.getAccountHistory(name, { limit: SPONSOR_SEARCH_LIMIT });
    const recentSponsors = transactions.flatMap(({ sender, sponsor }) => (sender === name && sponsor) || []);
    return Promise.all(
      [...new Set(typedSponsor ? [typedSponsor] : recentSponsors)].map(async (sponsorName) => {
        const [account, sponsor] = await Promise.all([
          client.getAccount(name, { requiredUs, sponsor: sponsorName }),
          client.getAccount(sponsorName, { requiredUs }),
        ]);
        const window = account.sponsored_cpu ?? account.cpu;
        const restriction = await findRestriction(sponsor);
        return {
          sponsor,
          window,
          availability: restriction
            ? `cannot be used while ${restriction}.`
            : describeAvailability(account, [window, sponsor.cpu]),
        };
      }),
    );
  }, [name, typedSponsor, requiredUs, describeAvailability]);
  return (
    <Panel title="Sponsored usage">
      <QueryResult query={omitOutdated(useQuery(loadWindows, REFRESH_INTERVAL_MS))}>
        {(windows) =>
          windows.length > 0 ? (
            <Table columns={WINDOW_COLUMNS} rows={windows} />
          ) : (
            <p class="note">No sponsor has paid for its latest transactions.</p>
          )
        }
      </QueryResult>
      <FilterInput name="sponsor" label="Sponsor" placeholder="Show another sponsor" />
    </Panel>
  );
}
