import { type ChainInfo, createRemoveKeyAction } from "@meterchain/client";
import { render } from "preact";
import { useCallback } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert, Header, QueryResult } from "../common/components.js";
import { useQuery } from "../common/query.js";
import { isLive, StaleNotice, useNodeStatus } from "../common/status.js";
import { abi } from "./abi.js";
import { downloadKey, findFullSigner } from "./guest.js";
import { findLegacyGuest, importLegacyKeys } from "./legacy-keys.js";
import { AVAILABILITY_REFRESH_INTERVAL_MS, PlayerView } from "./player.js";
import { DevicesPanel, PasskeyPanel, RecoveryLinkPanel } from "./passkey-panels.js";
import { ReturningGuestPanel } from "./returning-guest.js";
import { CONTRACT_NAME, type GameContext, replaceSession, type Session, useSession } from "./session.js";
import { SignInForm } from "./sign-in.js";
import { SaveKeyNotice, SignUpPanel } from "./sign-up.js";
import { loadKeys, useOtherTabs } from "./storage.js";
import { useTask } from "./task.js";

const KEPT_KEY_MESSAGE =
  "You are signed out. The session key could not be removed, and expires within an hour.";
/** The contract of a chain from before release 0.5.0 lacks these. */
const OPTIONAL_DECLARATIONS = ["claim_coins", "ranked_raid", "ranked_damage", "leaderboard"];

function loadGame() {
  const isRequired = ({ name }: { name: string }) => !OPTIONAL_DECLARATIONS.includes(name);
  const requiredAbi = {
    ...abi,
    actions: abi.actions.filter(isRequired),
    tables: abi.tables.filter(isRequired),
  };
  return Promise.all([
    client.getChain(),
    client.loadContract(CONTRACT_NAME, requiredAbi as unknown as typeof abi),
  ]);
}

/** Removing a key takes a full key. Without one, the discarded key just expires. */
async function removeSessionKey(chain: ChainInfo, { account, keys: [key] }: Session) {
  const signer = await findFullSigner(chain, account);
  if (!signer) return;
  if (!(await client.getAccount(account)).keys.some(({ public_key }) => public_key === key.publicKey)) return;
  // Repeating this is harmless, so it is not stored, and a player who signs out leaves nothing on the device.
  await client.submitTransaction(await client.signAction(signer, createRemoveKeyAction(key.publicKey)));
}

function Game({ chain, arcade }: Omit<GameContext, "session">) {
  useOtherTabs(chain);
  const session = useSession(chain);
  const status = useNodeStatus(AVAILABILITY_REFRESH_INTERVAL_MS);
  const [signOut, keyRemoval] = [useTask(), useTask()];
  function endSession(endedSession: Session) {
    // The player may remove the full key as soon as the session has ended.
    keyRemoval.runTask(() => removeSessionKey(chain, endedSession));
    signOut.runTask(() => replaceSession(chain, undefined));
  }
  return (
    <>
      <StaleNotice status={status} chain={chain} />
      <RecoveryLinkPanel chain={chain} />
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
          <DevicesPanel chain={chain} session={session} />
          <div>
            <button onClick={() => endSession(session)}>End session</button>
          </div>
          <ErrorAlert error={signOut.error} />
        </>
      ) : (
        <>
          <ErrorAlert error={keyRemoval.error && KEPT_KEY_MESSAGE} />
          <PasskeyPanel chain={chain} />
          <SignUpPanel chain={chain} />
          <SignInForm chain={chain} />
          <ReturningGuestPanel chain={chain} />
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
          {([chain, arcade]) => <KeyLoader chain={chain} arcade={arcade} />}
        </QueryResult>
      </main>
    </>
  );
}

/** Shows the game once the stored keys are readable. */
function KeyLoader({ chain, arcade }: Omit<GameContext, "session">) {
  const loadStoredKeys = useCallback(() => importLegacyKeys(chain).then(() => loadKeys(chain)), [chain]);
  const { data, error } = useQuery(loadStoredKeys);
  if (data) return <Game chain={chain} arcade={arcade} />;
  const guest = error ? findLegacyGuest(chain) : undefined;
  return (
    <>
      <ErrorAlert error={error} />
      {guest?.account && (
        <div>
          <button onClick={() => downloadKey(guest)}>Save the key of {guest.account}</button>
        </div>
      )}
    </>
  );
}

render(<GamePage />, document.body);
