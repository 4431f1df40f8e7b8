import { type ChainInfo, SecretKey } from "@meterchain/client";
import { useState } from "preact/hooks";

import { BASE_URL, client } from "../common/client.js";
import { ErrorAlert } from "../common/components.js";
import { reloadQueries } from "../common/query.js";
import { findAccount } from "./accounts.js";
import { Artwork, CHEST_PATH } from "./artwork.js";
import {
  createGuestSession,
  findSecretKey,
  getFullSigner,
  hasFullKey,
  importGuestKey,
  isGuestName,
  isRecovering,
  PendingRecoveryError,
  readGuest,
  useGuest,
} from "./guest.js";
import { BANNED_MESSAGE, describeSignInError } from "./messages.js";
import { CONTRACT_NAME, type KeyStatus, type Session } from "./session.js";
import { useTask } from "./task.js";

async function approveSession(chain: ChainInfo, { account, keys: [key] }: Session) {
  await client.createSession(await getFullSigner(chain, account), CONTRACT_NAME, { key });
}

export function SignInForm({ chain, onSignIn }: { chain: ChainInfo; onSignIn: (session: Session) => void }) {
  const [text, setText] = useState(chain.is_devnet ? "player0" : "");
  const { isRunning, error, runTask } = useTask();
  const { state } = useGuest(chain);
  const isErrorOutdated = error instanceof PendingRecoveryError && !isRecovering(state);
  function submitForm(event: Event) {
    event.preventDefault();
    runTask(async () => {
      if (findSecretKey(text)) {
        setText("");
        if (await importGuestKey(chain, text)) onSignIn(await createGuestSession(chain));
        return;
      }
      const { name, is_banned } = await findAccount(chain, text);
      if (is_banned) throw new Error(BANNED_MESSAGE);
      if (isGuestName(name) && readGuest(chain)?.account !== name)
        throw new Error(
          `This device does not have the key of ${name}. Load it below, or choose “I lost my key”.`,
        );
      if (readGuest(chain)?.account === name) {
        onSignIn(await createGuestSession(chain));
        return;
      }
      const session: Session = { account: name, keys: [SecretKey.generate()] };
      if (hasFullKey(chain, session.account)) await approveSession(chain, session);
      onSignIn(session);
    });
  }
  return (
    <form class="panel offer sign-in legendary" onSubmit={submitForm}>
      <Artwork path={CHEST_PATH} />
      <h1>Loot boxes</h1>
      <p class="note">
        This page creates a session key that can call only <code>{CONTRACT_NAME}</code>, for one hour.{" "}
        {chain.is_devnet
          ? "On this devnet, the account's publicly known key approves it."
          : "You then approve it with your own key, which the page never sees."}
      </p>
      <div class="controls">
        <input
          aria-label="Account"
          placeholder="Account"
          required
          autocapitalize="none"
          value={text}
          onInput={(event) => setText(event.currentTarget.value)}
        />
        <button class="primary" disabled={isRunning}>
          Start session
        </button>
      </div>
      {!isErrorOutdated && <ErrorAlert error={describeSignInError(error, chain)} />}
    </form>
  );
}

interface ApprovalProps {
  chain: ChainInfo;
  session: Session;
  keyStatus: Exclude<KeyStatus, "approved">;
}

export function ApprovalRequest({ chain, session, keyStatus }: ApprovalProps) {
  const { isRunning, error, runTask } = useTask();
  const isGuest = useGuest(chain).account === session.account;
  const command = [
    `meterchain account add-session-key ${session.account} --contract ${CONTRACT_NAME}`,
    `--public-key ${session.keys[0].publicKey}`,
    `--url '${BASE_URL.href.replaceAll("'", "%27")}' --key-file ${session.account}.key`,
  ];
  // The key may have been removed because someone else has it, so the page does not offer to approve it again.
  if (keyStatus === "removed") {
    return (
      <section class="panel offer sign-in rare">
        <h1>Your session key was removed</h1>
        <p class="note">
          The key was removed from the account {session.account}. Your coins and items are unchanged. End this
          session and start a new one.
        </p>
      </section>
    );
  }
  return (
    <section class="panel offer sign-in rare">
      <h1>{keyStatus === "new" ? "Approve the session key" : "Your session has expired"}</h1>
      {!isGuest && (
        <>
          <p class="note">Run this where your key file is, and the game starts by itself.</p>
          <pre>{command.join(" \\\n    ")}</pre>
        </>
      )}
      {hasFullKey(chain, session.account) && (
        <button
          class="primary"
          disabled={isRunning}
          onClick={() => runTask(() => approveSession(chain, session).then(reloadQueries))}
        >
          {isGuest ? "Renew the session" : "Approve with the devnet key"}
        </button>
      )}
      <ErrorAlert error={describeSignInError(error, chain)} />
    </section>
  );
}
