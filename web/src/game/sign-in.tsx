import { type ChainInfo, formatPublicKey, SecretKey } from "@meterchain/client";
import { useState } from "preact/hooks";

import { BASE_URL, client } from "../common/client.js";
import { ErrorAlert } from "../common/components.js";
import { reloadQueries } from "../common/query.js";
import { findAccount } from "./accounts.js";
import { Artwork, CHEST_PATH } from "./artwork.js";
import {
  findFullSigner,
  findSecretKey,
  importGuestKey,
  isGuestName,
  loadGuest,
  PendingRecoveryError,
  startGuestSession,
  useGuest,
} from "./guest.js";
import { BANNED_MESSAGE, describeSignInError } from "./messages.js";
import { CONTRACT_NAME, type KeyStatus, replaceSession, type Session } from "./session.js";
import { useStoredKeys } from "./storage.js";
import { useTask } from "./task.js";

/** Does nothing unless the page has a full key of the account. */
async function approveSession(chain: ChainInfo, { account, keys: [key] }: Session) {
  const owner = await findFullSigner(chain, account);
  if (owner) await client.createSession(owner, CONTRACT_NAME, { key });
}

export function SignInForm({ chain }: { chain: ChainInfo }) {
  const [text, setText] = useState(chain.is_devnet ? "player0" : "");
  const { isRunning, error, runTask } = useTask();
  const { isRecovering } = useGuest(chain);
  const isErrorOutdated = error instanceof PendingRecoveryError && !isRecovering;
  function submitForm(event: Event) {
    event.preventDefault();
    runTask(async () => {
      if (findSecretKey(text)) {
        setText("");
        if (await importGuestKey(chain, text)) await startGuestSession(chain);
        return;
      }
      const { name, is_banned } = await findAccount(chain, text);
      if (is_banned) throw new Error(BANNED_MESSAGE);
      if ((await loadGuest(chain))?.account === name) return startGuestSession(chain);
      if (isGuestName(name))
        throw new Error(
          `This device does not have the key of ${name}. Load it below, or choose “I lost my key”.`,
        );
      const session: Session = { account: name, keys: [SecretKey.generate()] };
      await approveSession(chain, session);
      await replaceSession(chain, session);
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
  const isOwner = [useGuest(chain).account, useStoredKeys(chain).passkey?.account].includes(session.account);
  const command = [
    `meterchain account add-session-key ${session.account} --contract ${CONTRACT_NAME}`,
    `--public-key ${formatPublicKey(session.keys[0].publicKey)}`,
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
      {!isOwner && (
        <>
          <p class="note">Run this where your key file is, and the game starts by itself.</p>
          <pre>{command.join(" \\\n    ")}</pre>
        </>
      )}
      {(isOwner || chain.is_devnet) && (
        <button
          class="primary"
          disabled={isRunning}
          onClick={() => runTask(() => approveSession(chain, session).then(reloadQueries))}
        >
          {isOwner ? "Renew the session" : "Approve with the devnet key"}
        </button>
      )}
      <ErrorAlert error={describeSignInError(error, chain)} />
    </section>
  );
}
