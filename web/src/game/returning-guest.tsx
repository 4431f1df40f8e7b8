import { type ChainInfo, SecretKey } from "@meterchain/client";
import { useState } from "preact/hooks";

import { ErrorAlert } from "../common/components.js";
import { findAccount } from "./accounts.js";
import { importGuestKey, isGuestName, readKeyFile, replaceGuest, startGuestSession } from "./guest.js";
import { describeSignInError } from "./messages.js";
import { useTask } from "./task.js";

/** Loads a guest's saved key, or starts the recovery of an account whose key is lost. */
export function ReturningGuestPanel({ chain }: { chain: ChainInfo }) {
  const [keyText, setKeyText] = useState("");
  const [accountText, setAccountText] = useState("");
  const { isRunning, error, runTask } = useTask();
  async function loadKey(text: string, fileName = "") {
    const names = [accountText.trim().toLowerCase(), ...(/guest-[0-9a-f]+/.exec(fileName) ?? [])];
    if (!(await importGuestKey(chain, text, names))) return;
    // Otherwise the field would keep a copy that “Remove the key” does not remove.
    setKeyText("");
    await startGuestSession(chain);
  }
  function loadFile(input: HTMLInputElement) {
    const file = input.files?.[0];
    if (file) runTask(async () => loadKey(await readKeyFile(file), file.name));
    // The same file can then be chosen again.
    input.value = "";
  }
  function submitKey(event: Event) {
    event.preventDefault();
    runTask(() => loadKey(keyText));
  }
  async function startRecovery() {
    if (accountText.trim() === "")
      throw new Error("Enter your guest name first, or ask the staff to find it.");
    const { name } = await findAccount(chain, accountText);
    if (!isGuestName(name))
      throw new Error(`${name} is not a guest's account. Ask the arcade's staff for help.`);
    if (await replaceGuest(chain, { account: name, key: SecretKey.generate().toHex(), isRecovering: true }))
      scrollTo(0, 0);
  }
  return (
    <form class="panel offer rare" aria-label="Returning guest" onSubmit={submitKey}>
      <h2>Played as a guest on another device?</h2>
      <label class="controls">
        Choose your key file
        <input type="file" disabled={isRunning} onChange={(event) => loadFile(event.currentTarget)} />
      </label>
      <div class="controls">
        <input
          type="password"
          aria-label="Saved key"
          placeholder="Or paste the key"
          autocomplete="off"
          required
          value={keyText}
          onInput={(event) => setKeyText(event.currentTarget.value)}
        />
        <button disabled={isRunning}>Load the key</button>
      </div>
      <div class="controls">
        <input
          aria-label="Guest name"
          placeholder="Guest name: guest-…"
          autocapitalize="none"
          value={accountText}
          onInput={(event) => setAccountText(event.currentTarget.value)}
        />
        <button type="button" disabled={isRunning} onClick={() => runTask(startRecovery)}>
          I lost my key
        </button>
      </div>
      <ErrorAlert error={describeSignInError(error, chain)} />
    </form>
  );
}
