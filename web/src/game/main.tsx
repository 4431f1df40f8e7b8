import { createRemoveKeyAction } from "@meterchain/client";
import { render } from "preact";
import { useState } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert, Header, QueryResult } from "../common/components.js";
import { useQuery } from "../common/query.js";
import { abi } from "./abi.js";
import type { GameContext } from "./offers.js";
import { PlayerView } from "./player.js";
import { CONTRACT_NAME, isAuthorized, loadSession, type Session, storeSession } from "./session.js";
import { SignInForm } from "./sign-in.js";
import { useTask } from "./task.js";

const loadGame = () => Promise.all([client.getChain(), client.loadContract(CONTRACT_NAME, abi)]);

function Game({ chain, arcade }: Omit<GameContext, "session">) {
  const [session, setSession] = useState(() => loadSession(chain));
  const { error, runTask } = useTask(chain);
  function changeSession(newSession: Session | undefined) {
    storeSession(chain, newSession);
    setSession(newSession);
  }
  async function endSession(oldSession: Session) {
    changeSession(undefined);
    // Removing a key takes a full key. On other chains the discarded key just expires.
    if (chain.is_devnet && isAuthorized(oldSession, await client.getAccount(oldSession.account))) {
      const owner = await client.getDevnetSigner(oldSession.account);
      await client.sendAction(owner, createRemoveKeyAction(oldSession.keys[0].publicKey));
    }
  }
  if (!session)
    return (
      <>
        <ErrorAlert error={error} />
        <SignInForm chain={chain} onSignIn={changeSession} />
      </>
    );
  return (
    <>
      <PlayerView chain={chain} arcade={arcade} session={session} />
      <div>
        <button onClick={() => runTask(() => endSession(session))}>End session</button>
      </div>
    </>
  );
}

function GamePage() {
  return (
    <>
      <Header page="game" />
      <main>
        <QueryResult query={useQuery(loadGame)}>
          {([chain, arcade]) => <Game chain={chain} arcade={arcade} />}
        </QueryResult>
      </main>
    </>
  );
}

render(<GamePage />, document.body);
