import { useCallback, useState } from "preact/hooks";

import { client } from "../common/client.js";
import { Panel, QueryResult, Statistics } from "../common/components.js";
import { formatInteger, formatMicroseconds } from "../common/format.js";
import { useQuery } from "../common/query.js";
import { ItemList } from "./artwork.js";
import { ChestOffer, type GameContext, PackOffer, type PlayResult } from "./offers.js";
import { isAuthorized } from "./session.js";
import { ApprovalRequest } from "./sign-in.js";

const REFRESH_INTERVAL_MS = 1_000;
const INVENTORY_SIZE = 30;

async function loadInventory(arcade: GameContext["arcade"], name: string) {
  const itemCount = (await arcade.getRow("players", [name]))?.item_count ?? 0n;
  // Serial numbers count from 0, so the scan can start at the newest items.
  const skippedCount = itemCount - BigInt(INVENTORY_SIZE);
  const items = [];
  const rows = arcade.scanRows("items", {
    prefix: [name],
    after: skippedCount > 0n ? [name, skippedCount - 1n] : undefined,
    limit: INVENTORY_SIZE,
  });
  for await (const { value } of rows) items.unshift(value);
  return { itemCount, items };
}

async function loadPlayer(arcade: GameContext["arcade"], name: string) {
  const [account, coinCount = 0n, chest, inventory] = await Promise.all([
    client.getAccount(name),
    arcade.getRow("balances", [name]),
    arcade.getRow("chests", [name]),
    loadInventory(arcade, name),
  ]);
  return { account, coinCount, chest, ...inventory };
}

export function PlayerView(context: GameContext) {
  const { arcade, chain, session } = context;
  const [latestResult, setResult] = useState<PlayResult>();
  // A result is shown together with the state that it led to.
  const load = useCallback(
    async () => ({ ...(await loadPlayer(arcade, session.account)), result: latestResult }),
    [arcade, session, latestResult],
  );
  return (
    <QueryResult query={useQuery(load, REFRESH_INTERVAL_MS)}>
      {({ account, coinCount, chest, itemCount, items, result }) =>
        isAuthorized(session, account) ? (
          <>
            <Statistics
              values={{
                Player: <a href={`explorer#/accounts/${account.name}`}>{account.name}</a>,
                Coins: formatInteger(coinCount),
                Items: formatInteger(itemCount),
                "CPU used": formatMicroseconds(account.cpu.used_us),
              }}
            />
            <div class="columns">
              <PackOffer {...context} onResult={setResult} />
              <ChestOffer
                {...context}
                onResult={setResult}
                height={account.height}
                revealHeight={chest?.reveal_height}
              />
            </div>
            {result && <ResultPanel key={result.receipt.id} {...result} />}
            <Panel title="Newest items">
              {items.length > 0 ? (
                <ItemList items={items} />
              ) : (
                <p class="note">Open a pack to get your first items.</p>
              )}
            </Panel>
          </>
        ) : (
          <ApprovalRequest chain={chain} session={session} />
        )
      }
    </QueryResult>
  );
}

function ResultPanel({ items, receipt, latencyMs }: PlayResult) {
  return (
    <section class="panel reveal" role="status">
      {items.length > 0 ? <ItemList items={items} /> : <h2>The chest is paid for</h2>}
      <p class="note">
        <a href={`explorer#/transactions/${receipt.id}`}>Final at height {receipt.height}</a> after{" "}
        {formatInteger(latencyMs)} ms, charged {formatMicroseconds(receipt.charged_us)}
      </p>
    </section>
  );
}
