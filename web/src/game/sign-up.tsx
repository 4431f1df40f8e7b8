import type { ChainInfo } from "@meterchain/client";
import { useCallback, useState } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert } from "../common/components.js";
import { useQuery } from "../common/query.js";
import {
  createGuest,
  createGuestSession,
  detectSignUpService,
  downloadGuestKey,
  finishRecovery,
  isAccountKey,
  isRecovering,
  PendingRecoveryError,
  readGuest,
  removeGuest,
  useGuest,
} from "./guest.js";
import { describeSignInError } from "./messages.js";
import type { Session } from "./session.js";
import { useTask } from "./task.js";

const RECOVERY_REFRESH_INTERVAL_MS = 1_000;
const PENDING_REMOVAL_MESSAGE =
  "The key is not removed yet. Free some disk space, and keep this page open until this message disappears.";

interface SignUpProps {
  chain: ChainInfo;
  onSignIn: (session: Session) => void;
}

/** Offers a new account if there is a sign-up service, or the account whose key this browser has. */
export function SignUpPanel({ chain, onSignIn }: SignUpProps) {
  const hasService = useQuery(detectSignUpService).data;
  const { account, state } = useGuest(chain);
  const { isRunning, error, runTask } = useTask();
  const [isRemovalPending, setIsRemovalPending] = useState(false);
  const loadRecovery = useCallback(async () => {
    const guest = account && isRecovering(state) && readGuest(chain);
    if (!guest) return undefined;
    const [key] = guest.keys;
    if (!isAccountKey(await client.getAccount(account), key)) return key.publicKey;
    if (readGuest(chain)?.keys[0].publicKey === key.publicKey) finishRecovery(chain);
    return undefined;
  }, [chain, account, state]);
  const recoveryKey = useQuery(loadRecovery, RECOVERY_REFRESH_INTERVAL_MS).data;
  async function startSession() {
    if (!readGuest(chain)) await createGuest(chain);
    onSignIn(await createGuestSession(chain));
  }
  function removeAccount(name: string) {
    const question = `Without a saved key, you lose ${name} and its items. Remove its key from this device?`;
    // Another tab may have stored another account's key.
    if (confirm(question) && (readGuest(chain)?.account ?? name) === name)
      void removeGuest(chain, () => setIsRemovalPending(true)).then(() => setIsRemovalPending(false));
  }
  const removalAlert = <ErrorAlert error={isRemovalPending ? PENDING_REMOVAL_MESSAGE : undefined} />;
  if (!account && !hasService) return removalAlert;
  return (
    <section class="panel offer sign-in rare">
      {account && recoveryKey ? (
        <>
          <h1>Show this to the arcade's staff</h1>
          <p class="note">
            This device has made a new key for {account}. Once the staff have run this command, you can
            continue here. It contains no secret.
          </p>
          <pre>{`meterchain account recover ${account} --public-key ${recoveryKey} --sender STAFF`}</pre>
        </>
      ) : (
        <button class="primary" disabled={isRunning} onClick={() => runTask(startSession)}>
          {account ? `Continue as ${account}` : "Create an account and play"}
        </button>
      )}
      <p class="note">This browser keeps the account's key. On a shared device, remove it when you leave.</p>
      {account && (
        <div class="controls">
          <button onClick={() => downloadGuestKey(chain)}>Save the key</button>
          <button onClick={() => removeAccount(account)}>Remove the key</button>
        </div>
      )}
      {removalAlert}
      {!(error instanceof PendingRecoveryError) && <ErrorAlert error={describeSignInError(error, chain)} />}
    </section>
  );
}

/** Asks a playing guest to save the key, until they have. */
export function SaveKeyNotice({ chain, session }: { chain: ChainInfo; session: Session }) {
  const { account, state } = useGuest(chain);
  if (account !== session.account || state === "saved") return null;
  return (
    <section class="panel controls" aria-label="Account key">
      <span>
        Only this browser has the key of {account}. Save it to keep your items and to play on another device.
      </span>
      <button onClick={() => downloadGuestKey(chain)}>Save the key</button>
    </section>
  );
}
