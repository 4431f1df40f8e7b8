import { createRemoveKeyAction } from "@meterchain/client";
import { render } from "preact";

import { client } from "../common/client.js";
import { ErrorAlert, Header, QueryResult } from "../common/components.js";
import { useQuery } from "../common/query.js";
import { isLive, StaleNotice, useNodeStatus } from "../common/status.js";
import { abi } from "./abi.js";
import { getFullSigner, hasFullKey, restoreGuest } from "./guest.js";
import { AVAILABILITY_REFRESH_INTERVAL_MS, PlayerView } from "./player.js";
import { ReturningGuestPanel } from "./returning-guest.js";
import { CONTRACT_NAME, type GameContext, removeEndedSession, type Session, useSession } from "./session.js";
import { SignInForm } from "./sign-in.js";
import { SaveKeyNotice, SignUpPanel } from "./sign-up.js";
import { isStorageAvailable } from "./storage.js";
import { useTask } from "./task.js";

async function loadGame() {
  const [chain, arcade] = await Promise.all([client.getChain(), client.loadContract(CONTRACT_NAME, abi)]);
  if (isStorageAvailable()) await Promise.all([restoreGuest(chain), removeEndedSession(chain)]);
  return [chain, arcade] as const;
}

function Game({ chain, arcade }: Omit<GameContext, "session">) {
  const [session, storeSession] = useSession(chain);
  const status = useNodeStatus(AVAILABILITY_REFRESH_INTERVAL_MS);
  const { error, runTask } = useTask();
  function endSession({ account, keys: [key] }: Session) {
    storeSession(undefined);
    // Removing a key takes a full key. Without one, the discarded key just expires.
    if (!hasFullKey(chain, account)) return;
    runTask(async () => {
      const signer = await getFullSigner(chain, account);
      if (!(await client.getAccount(account)).keys.some(({ public_key }) => public_key === key.publicKey))
        return;
      // Repeating this is harmless, so it is not stored, and a player who signs out leaves nothing on the device.
      await client.submitTransaction(await client.signAction(signer, createRemoveKeyAction(key.publicKey)));
    });
  }
  return (
    <>
      <StaleNotice status={status} chain={chain} />
      {session ? (
        <>
          <SaveKeyNotice chain={chain} session={session} />
          <PlayerView
            key={session.keys[0].publicKey}
            chain={chain}
            arcade={arcade}
            session={session}
            isLive={isLive(status)}
          />
          <div>
            <button onClick={() => endSession(session)}>End session</button>
          </div>
        </>
      ) : (
        <>
          <ErrorAlert
            error={
              error && "You are signed out. The session key could not be removed, and expires within an hour."
            }
          />
          <SignUpPanel chain={chain} onSignIn={storeSession} />
          <SignInForm chain={chain} onSignIn={storeSession} />
          <ReturningGuestPanel chain={chain} onSignIn={storeSession} />
        </>
      )}
    </>
  );
}

function GamePage() {
  return (
    <>
      <Header page="game" />
      <main>
        <QueryResult query={useQuery(loadGame)}>
          {([chain, arcade]) =>
            isStorageAvailable() ? (
              <Game chain={chain} arcade={arcade} />
            ) : (
              <ErrorAlert error="The game keeps your keys in this browser, which blocks its storage. Allow site data, and reload the page." />
            )
          }
        </QueryResult>
      </main>
    </>
  );
}

render(<GamePage />, document.body);
