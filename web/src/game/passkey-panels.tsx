import { type ChainInfo, isPasskey, parseRecoveryLink } from "@meterchain/client";
import { useCallback, useEffect, useState } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert } from "../common/components.js";
import { reloadQueries, useQuery } from "../common/query.js";
import { detectSignUpService, useGuest } from "./guest.js";
import { describeDeviceError, describeSignInError } from "./messages.js";
import {
  acceptsPasskeys,
  addPasskey,
  recoverAccount,
  removeOtherDevices,
  signIn,
  signUp,
} from "./passkeys.js";
import type { Session } from "./session.js";
import { useStoredKeys } from "./storage.js";
import { useTask } from "./task.js";

const REMOVAL_QUESTION = "Every other passkey and session of this account stops working. Continue?";

export function PasskeyPanel({ chain }: { chain: ChainInfo }) {
  const hasService = useQuery(detectSignUpService).data;
  const [name, setName] = useState("");
  const { isRunning, error, runTask } = useTask();
  function submitName(event: Event) {
    event.preventDefault();
    runTask(() => signUp(chain, name));
  }
  if (!acceptsPasskeys(chain)) return null;
  return (
    <form class="panel offer sign-in rare" aria-label="Passkey" onSubmit={submitName}>
      {hasService && (
        <div class="controls">
          <input
            aria-label="New name"
            placeholder="Choose a name"
            required
            autocapitalize="none"
            value={name}
            onInput={(event) => setName(event.currentTarget.value)}
          />
          <button class="primary" disabled={isRunning}>
            Sign up with a passkey
          </button>
        </div>
      )}
      <button type="button" disabled={isRunning} onClick={() => runTask(() => signIn(chain))}>
        Sign in with a passkey
      </button>
      <p class="note">If you have lost every device, ask the arcade's staff for a recovery link.</p>
      <ErrorAlert error={describeSignInError(error, chain)} />
    </form>
  );
}

/** Appears while the page's address is a recovery link. */
export function RecoveryLinkPanel({ chain }: { chain: ChainInfo }) {
  const [fragment, setFragment] = useState(location.hash);
  const { isRunning, error, runTask } = useTask();
  useEffect(() => {
    const readFragment = () => setFragment(location.hash);
    addEventListener("hashchange", readFragment);
    return () => removeEventListener("hashchange", readFragment);
  }, []);
  if (!fragment.startsWith("#recover=")) return null;
  const link = parseRecoveryLink(fragment);
  if (!link)
    return (
      <ErrorAlert error="This recovery link is incomplete. Open the whole link that the staff gave you." />
    );
  const redeemLink = async () => {
    await recoverAccount(chain, link);
    location.replace("#");
  };
  return (
    <section class="panel offer sign-in rare" aria-label="Recovery">
      <h1>Recover {link.account}</h1>
      <button class="primary" disabled={isRunning} onClick={() => runTask(redeemLink)}>
        Create a new passkey
      </button>
      <ErrorAlert error={describeSignInError(error, chain)} />
    </section>
  );
}

export function DevicesPanel({ chain, session }: { chain: ChainInfo; session: Session }) {
  const owners = [useStoredKeys(chain).passkey?.account, useGuest(chain).account];
  const isOwner = acceptsPasskeys(chain) && owners.includes(session.account);
  return isOwner ? <DeviceControls key={session.keys[0].publicKey} chain={chain} session={session} /> : null;
}

function DeviceControls({ chain, session }: { chain: ChainInfo; session: Session }) {
  const keys = useQuery(useCallback(() => client.getAccount(session.account), [session.account])).data?.keys;
  const { isRunning, error, runTask } = useTask();
  // A device that another has removed can change nothing.
  if (!keys?.some(({ public_key }) => public_key === session.keys[0].publicKey)) return null;
  const passkeyCount = keys.filter(({ public_key }) => isPasskey(public_key)).length;
  async function removeDevices() {
    if (confirm(REMOVAL_QUESTION)) await removeOtherDevices(chain, session).then(reloadQueries);
  }
  return (
    <section class="panel controls" aria-label="Devices">
      <span>
        {session.account} has {passkeyCount === 1 ? "1 passkey" : `${passkeyCount} passkeys`}.
      </span>
      <button
        disabled={isRunning}
        onClick={() => runTask(() => addPasskey(chain, session.account).then(reloadQueries))}
      >
        Add a device
      </button>
      <button disabled={isRunning} onClick={() => runTask(removeDevices)}>
        Remove all other devices
      </button>
      <ErrorAlert error={describeDeviceError(error, chain)} />
    </section>
  );
}
