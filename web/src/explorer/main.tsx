import { type ComponentType, render } from "preact";
import { useEffect, useState } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert, Header, QueryResult } from "../common/components.js";
import { useQuery } from "../common/query.js";
import { StaleNotice, useNodeStatus } from "../common/status.js";
import { AccountPage } from "./account.js";
import { BlockPage } from "./block.js";
import { CallPage } from "./calls.js";
import type { PageProps } from "./components.js";
import { ContractPage } from "./contract.js";
import { KeyPage } from "./key.js";
import { OverviewPage } from "./overview.js";
import { useRoute } from "./route.js";
import { isShortId } from "./short-id.js";
import { TransactionPage } from "./transaction.js";

const CHAIN_REFRESH_INTERVAL_MS = 10_000;

const PAGES = new Map<string, ComponentType<PageProps>>([
  ["", OverviewPage],
  ["accounts", AccountPage],
  ["blocks", BlockPage],
  ["calls", CallPage],
  ["contracts", ContractPage],
  ["keys", KeyPage],
  ["transactions", TransactionPage],
]);

const loadChain = () => client.getChain();

function findRoute(searchText: string): string {
  const text = searchText.trim().toLowerCase();
  if (text === "") return "#/";
  if (/^mcpk1[0-9a-z]{40,}$/.test(text)) return `#/keys/${text}`;
  if (isShortId(text)) return `#/transactions/${encodeURIComponent(text)}`;
  if (/^[0-9a-f]{66}$/.test(text)) return `#/calls/${text}`;
  // No account name is this long, so a mistyped id is reported as one.
  if (/^(0x)?[0-9a-z]{33,}$/.test(text)) return `#/transactions/${text.replace(/^0x/, "")}`;
  if (/^#?\d[\d, ]*$/.test(text)) return `#/blocks/${text.replace(/\D/g, "")}`;
  // The prefix @ selects an account whose name has only digits.
  return `#/accounts/${encodeURIComponent(text.replace(/^@/, ""))}`;
}

function SearchForm() {
  const [text, setText] = useState("");
  function submitSearch(event: Event) {
    event.preventDefault();
    location.hash = findRoute(text);
    setText("");
  }
  return (
    <form role="search" onSubmit={submitSearch}>
      <input
        type="search"
        aria-label="Search"
        placeholder="Account, public key, block height or transaction id"
        value={text}
        onInput={(event) => setText(event.currentTarget.value)}
      />
    </form>
  );
}

function Explorer() {
  const { path } = useRoute();
  useEffect(() => scrollTo(0, 0), [path]);
  const status = useNodeStatus();
  const chainQuery = useQuery(loadChain, CHAIN_REFRESH_INTERVAL_MS);
  const [, section = "", ...idParts] = path.split("/");
  const Page = PAGES.get(section);
  return (
    <>
      <Header page="explorer">
        <SearchForm />
      </Header>
      <main>
        <QueryResult query={chainQuery.data ? { data: chainQuery.data } : chainQuery}>
          {(chain) => (
            <>
              <StaleNotice status={status} chain={chain} />
              {Page ? (
                <Page key={path} id={idParts.join("/")} chain={chain} status={status} />
              ) : (
                <ErrorAlert error={`no page matches ${path}`} />
              )}
            </>
          )}
        </QueryResult>
      </main>
    </>
  );
}

render(<Explorer />, document.body);
