import { type ChainInfo, SecretKey } from "@meterchain/client";
import { useState } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert } from "../common/components.js";
import { Artwork, CHEST_PATH } from "./artwork.js";
import { CONTRACT_NAME, type Session } from "./session.js";
import { useTask } from "./task.js";

async function approveWithDevnetKey({ account, keys: [key] }: Session) {
  await client.createSession(await client.getDevnetSigner(account), CONTRACT_NAME, { key });
}

export function SignInForm({ chain, onSignIn }: { chain: ChainInfo; onSignIn: (session: Session) => void }) {
  const [text, setText] = useState(chain.is_devnet ? "player0" : "");
  const { isRunning, error, runTask } = useTask(chain);
  function submitForm(event: Event) {
    event.preventDefault();
    runTask(async () => {
      const { name } = await client.getAccount(text.trim().toLowerCase());
      const session: Session = { account: name, keys: [SecretKey.generate()] };
      if (chain.is_devnet) await approveWithDevnetKey(session);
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
          value={text}
          onInput={(event) => setText(event.currentTarget.value)}
        />
        <button class="primary" disabled={isRunning}>
          Start session
        </button>
      </div>
      <ErrorAlert error={error} />
    </form>
  );
}

export function ApprovalRequest({ chain, session }: { chain: ChainInfo; session: Session }) {
  const { isRunning, error, runTask } = useTask(chain);
  const command = [
    `meterchain account add-session-key ${session.account} --contract ${CONTRACT_NAME}`,
    `--public-key ${session.keys[0].publicKey}`,
    `--url '${new URL(".", location.href).href.replaceAll("'", "%27")}' --key-file ${session.account}.key`,
  ];
  return (
    <section class="panel offer sign-in rare">
      <h1>Approve the session key</h1>
      <p class="note">
        The key is new or has expired. Run this where your key file is, and the game starts by itself.
      </p>
      <pre>{command.join(" \\\n    ")}</pre>
      {chain.is_devnet && (
        <button
          class="primary"
          disabled={isRunning}
          onClick={() => runTask(() => approveWithDevnetKey(session))}
        >
          Approve with the devnet key
        </button>
      )}
      <ErrorAlert error={error} />
    </section>
  );
}
