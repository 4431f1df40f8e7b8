import type { ChainInfo } from "@meterchain/client";
import { type ComponentType, render } from "preact";
import { useEffect, useState } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert, Header, QueryResult } from "../common/components.js";
import { useQuery } from "../common/query.js";
import { AccountPage } from "./account.js";
import { BlockPage } from "./block.js";
import { ContractPage } from "./contract.js";
import { OverviewPage } from "./overview.js";
import { TransactionPage } from "./transaction.js";

const CHAIN_REFRESH_INTERVAL_MS = 10_000;

const PAGES = new Map<string, ComponentType<{ id: string; chain: ChainInfo }>>([
  ["", OverviewPage],
  ["accounts", AccountPage],
  ["blocks", BlockPage],
  ["contracts", ContractPage],
  ["transactions", TransactionPage],
]);

const loadChain = () => client.getChain();

function findRoute(searchText: string): string {
  const text = searchText.trim().toLowerCase();
  if (text === "") return "#/";
  if (/^(0x)?[0-9a-f]{64}$/.test(text)) return `#/transactions/${text.slice(-64)}`;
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
        placeholder="Account, block height or transaction id"
        value={text}
        onInput={(event) => setText(event.currentTarget.value)}
      />
    </form>
  );
}

function Explorer() {
  const [route, setRoute] = useState(location.hash);
  useEffect(() => {
    const updateRoute = () => {
      setRoute(location.hash);
      scrollTo(0, 0);
    };
    updateRoute();
    addEventListener("hashchange", updateRoute);
    return () => removeEventListener("hashchange", updateRoute);
  }, []);
  // Unlike `decodeURIComponent`, this does not throw on an invalid escape.
  const path = new URLSearchParams(`path=${route}`).get("path") ?? "";
  const [, section = "", ...idParts] = path.split("/");
  const Page = PAGES.get(section);
  return (
    <>
      <Header page="explorer">
        <SearchForm />
      </Header>
      <main>
        <QueryResult query={useQuery(loadChain, CHAIN_REFRESH_INTERVAL_MS)}>
          {(chain) =>
            Page ? (
              <Page key={route} id={idParts.join("/")} chain={chain} />
            ) : (
              <ErrorAlert error={`no page matches ${path}`} />
            )
          }
        </QueryResult>
      </main>
    </>
  );
}

render(<Explorer />, document.body);
