import { type ChainInfo, formatPublicKey, SecretKey } from "@meterchain/client";
import { useCallback, useState } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert } from "../common/components.js";
import { omitOutdated, useQuery } from "../common/query.js";
import {
  createGuest,
  detectSignUpService,
  downloadGuestKey,
  isAccountKey,
  PendingRecoveryError,
  removeGuest,
  selectGuest,
  startGuestSession,
  updateGuest,
  useGuest,
  verifyKeyFile,
} from "./guest.js";
import { describeSignInError } from "./messages.js";
import type { Session } from "./session.js";
import { useStoredKeys } from "./storage.js";
import { useTask } from "./task.js";

const RECOVERY_REFRESH_INTERVAL_MS = 1_000;

/** Offers a new account if there is a sign-up service, or the account whose key this browser has. */
export function SignUpPanel({ chain }: { chain: ChainInfo }) {
  const hasService = useQuery(detectSignUpService).data;
  const [guest, ...otherGuests] = useStoredKeys(chain).guests;
  const { account, key, isRecovering, isSaved } = guest ?? {};
  const [signIn, keyChange] = [useTask(), useTask()];
  const loadRecovery = useCallback(async () => {
    if (!account || !key || !isRecovering) return undefined;
    const secretKey = SecretKey.fromHex(key);
    if (!isAccountKey(await client.getAccount(account), secretKey))
      return formatPublicKey(secretKey.publicKey);
    await updateGuest(chain, key, { isRecovering: false });
    return undefined;
  }, [chain, account, key, isRecovering]);
  const recoveryKey = omitOutdated(useQuery(loadRecovery, RECOVERY_REFRESH_INTERVAL_MS)).data;
  async function startSession() {
    if (!account) await createGuest(chain);
    await startGuestSession(chain);
  }
  async function removeKey(name: string, secret: string) {
    const warning = isSaved
      ? "Without a saved key"
      : "This page has not seen a saved copy of the key. Without one";
    if (confirm(`${warning}, you lose ${name} and its items. Remove its key from this device?`))
      await removeGuest(chain, secret);
  }
  if (!account && !hasService) return null;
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
        <button class="primary" disabled={signIn.isRunning} onClick={() => signIn.runTask(startSession)}>
          {account ? `Continue as ${account}` : "Create an account and play"}
        </button>
      )}
      <p class="note">This browser keeps the account's key. On a shared device, remove it when you leave.</p>
      {account && key && (
        <div class="controls">
          <SaveKeyControls chain={chain} />
          <button onClick={() => keyChange.runTask(() => removeKey(account, key))}>Remove the key</button>
        </div>
      )}
      {otherGuests.map(
        (other) =>
          other.account && (
            <button key={other.key} onClick={() => keyChange.runTask(() => selectGuest(chain, other.key))}>
              Switch to {other.account}
            </button>
          ),
      )}
      <ErrorAlert error={keyChange.error} />
      {!(signIn.error instanceof PendingRecoveryError) && (
        <ErrorAlert error={describeSignInError(signIn.error, chain)} />
      )}
    </section>
  );
}

/** Downloads the key, and then asks for the file, which is the only evidence that the download has succeeded. */
function SaveKeyControls({ chain }: { chain: ChainInfo }) {
  const { key, isSaved } = useGuest(chain);
  const { error, runTask } = useTask();
  const [downloadedKey, setDownloadedKey] = useState<string>();
  async function saveKey() {
    await downloadGuestKey(chain);
    setDownloadedKey(key);
  }
  function checkFile(input: HTMLInputElement) {
    const file = input.files?.[0];
    if (file) runTask(() => verifyKeyFile(chain, file));
    // The same file can then be chosen again.
    input.value = "";
  }
  return (
    <>
      <button onClick={() => runTask(saveKey)}>Save the key</button>
      {downloadedKey === key && !isSaved && (
        <label class="controls">
          To confirm, choose the saved file
          <input type="file" onChange={(event) => checkFile(event.currentTarget)} />
        </label>
      )}
      <ErrorAlert error={error} />
    </>
  );
}

/** Asks a playing guest to save the key, until they have. */
export function SaveKeyNotice({ chain, session }: { chain: ChainInfo; session: Session }) {
  const { account, isSaved } = useGuest(chain);
  if (account !== session.account || isSaved) return null;
  return (
    <section class="panel controls" aria-label="Account key">
      <span>
        Only this browser has the key of {account}. Save it to keep your items and to play on another device.
      </span>
      <SaveKeyControls chain={chain} />
    </section>
  );
}
