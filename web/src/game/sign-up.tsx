import type { ChainInfo } from "@meterchain/client";
import { useState } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert } from "../common/components.js";
import { useQuery } from "../common/query.js";
import { createGuest, detectSignUpService, readGuest, removeGuest } from "./guest.js";
import { describeError } from "./messages.js";
import { CONTRACT_NAME, type Session } from "./session.js";
import { useTask } from "./task.js";

/** Offers a new account if there is a sign-up service, or the account that this browser has created. */
export function SignUpPanel({ chain, onSignIn }: { chain: ChainInfo; onSignIn: (session: Session) => void }) {
  const hasService = useQuery(detectSignUpService).data;
  const [guest, setGuest] = useState(() => readGuest(chain));
  const { isRunning, error, runTask } = useTask();
  async function startSession() {
    const owner = readGuest(chain) ?? (await createGuest(chain));
    onSignIn(await client.createSession(owner, CONTRACT_NAME));
  }
  function removeAccount(account: string) {
    if (!confirm(`Without a saved key, you lose ${account} and its items. Remove its key from this device?`))
      return;
    removeGuest(chain);
    setGuest(undefined);
  }
  if (!guest && !hasService) return null;
  return (
    <section class="panel offer sign-in rare">
      <button class="primary" disabled={isRunning} onClick={() => runTask(startSession)}>
        {guest ? `Continue as ${guest.account}` : "Create an account and play"}
      </button>
      <p class="note">This browser keeps the account's key. On a shared device, remove it when you leave.</p>
      {guest && (
        <div class="controls">
          <a download={`${guest.account}.key`} href={`data:text/plain,${guest.keys[0].toHex()}`}>
            Save the key
          </a>
          <button disabled={isRunning} onClick={() => removeAccount(guest.account)}>
            Remove the key
          </button>
        </div>
      )}
      <ErrorAlert error={describeError(error, chain)} />
    </section>
  );
}
