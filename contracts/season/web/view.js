// Builds the page's elements, and runs one of the player's tasks at a time.

import { MeterchainError } from "./client.js";

/** @typedef {{ key: string, text: string, tasks?: Record<string, () => unknown> }} ListEntry */

/** The default of Windows and macOS. The controls stay disabled for this long after a click. */
const DOUBLE_CLICK_MS = 500;
const CONNECTION_CODES = [
  "unreachable",
  "not_ready",
  "node_behind",
  "node_stale",
  "overloaded",
  "rate_limited",
];
const SESSION_CODES = ["unauthorized", "invalid_signature"];
const ERROR_MESSAGES = new Map([
  ["insufficient_balance", "You do not have enough coins."],
  ["season_not_open", "The season is not open."],
  ["not_joined", "Join the season first."],
  ["too_late", "That was too late."],
  ["bid_too_low", "Someone has bid more."],
  ["match_exists", "Someone else has joined that match."],
  ["unknown_match", "That match has ended."],
  ["unknown_auction", "That auction has ended."],
  ["contract_paused", "The staff have paused the game. Try again later."],
  ["allowance_exceeded", "You have played a lot today. Try again later."],
  ["expired", "That did not reach the chain in time, and nothing was charged. You can try again."],
  [
    "unknown_outcome",
    "The chain has not confirmed that yet. Check whether it went through before you try again.",
  ],
  ["transaction_pending", "That was not sent, because the same action may have gone through already."],
  ["passkey_cancelled", "No passkey was used. Try again when you are ready."],
  ["passkey_exists", "That device has your passkey already. Choose another."],
  ["passkey_failed", "This browser or password manager cannot use a passkey here. Choose another."],
  ["unknown_passkey", "That passkey no longer belongs to an account."],
  [
    "invalid_recovery_link",
    "This link has expired, or has been used or replaced. Sign in with your passkey, or ask the staff for a new link.",
  ],
]);

let [isRunning, hasPendingCall] = [false, false];
/** @type {Element | null} */
let focusedElement = null;

/** @param {string} selector */
export function getElement(selector) {
  const element = document.querySelector(selector);
  if (!(element instanceof HTMLElement)) throw new Error(`no element matches ${selector}`);
  return element;
}

/** @param {unknown} error */
export function isConnectionError(error) {
  return error instanceof MeterchainError && CONNECTION_CODES.includes(error.code);
}

/** @param {unknown} error */
function describeError(error) {
  if (!(error instanceof MeterchainError)) return error instanceof Error ? error.message : String(error);
  if (isConnectionError(error))
    return "The game is not reachable, and nothing was charged. Try again in a moment.";
  if (SESSION_CODES.includes(error.code)) return "Your session has ended. Renew it to go on.";
  return (
    ERROR_MESSAGES.get(error.code) ??
    `That did not go through. Try again, or show the staff the code ${error.code}.`
  );
}

/** @param {unknown} error */
export function showError(error) {
  Object.assign(getElement("#error"), { hidden: false, textContent: describeError(error) });
  if (error instanceof MeterchainError && SESSION_CODES.includes(error.code))
    getElement("#renew").hidden = false;
}

/** A disabled control loses the keyboard's focus, which it gets back afterwards. */
function updateControls() {
  const [fieldset, isDisabled] = [getElement("fieldset"), isRunning || hasPendingCall];
  if (isDisabled === fieldset.hasAttribute("disabled")) return;
  if (isDisabled) focusedElement = document.activeElement;
  fieldset.toggleAttribute("disabled", isDisabled);
  if (!isDisabled && focusedElement instanceof HTMLElement && document.activeElement === document.body)
    focusedElement.focus({ preventScroll: true });
}

/**
 * Disables all controls while a call of this or an earlier page is undecided.
 * @param {boolean} isPending
 */
export function showPendingCall(isPending) {
  hasPendingCall = isPending;
  // A notice for each ordinary call would move the controls.
  getElement("#pending").hidden = !isPending || isRunning;
  updateControls();
}

/**
 * Disables all controls until `task` has ended.
 * @param {() => unknown} task
 */
export async function runTask(task) {
  getElement("#error").hidden = true;
  isRunning = true;
  updateControls();
  const debounce = new Promise((resolve) => setTimeout(resolve, DOUBLE_CLICK_MS));
  try {
    await task();
  } catch (error) {
    showError(error);
  }
  await debounce;
  isRunning = false;
  showPendingCall(hasPendingCall);
}

/**
 * @param {HTMLElement} button
 * @param {() => unknown} task
 */
export function bindTask(button, task) {
  button.onclick = () => runTask(task);
}

/**
 * Gives `parent` one child for each of `keys`. A child that stays is not replaced, which would cancel a press on it.
 * @param {HTMLElement} parent
 * @param {string[]} keys
 * @param {string} tagName
 */
function updateChildren(parent, keys, tagName) {
  const children = new Map([...parent.children].map((child) => [child.getAttribute("data-key"), child]));
  const keySet = new Set(keys);
  for (const [key, child] of children) if (key !== null && !keySet.has(key)) child.remove();
  /** @type {Element | null} */
  let nextChild = null;
  for (const key of [...keys].reverse()) {
    const child = children.get(key) ?? document.createElement(tagName);
    if (!child.isConnected) parent.insertBefore(child, nextChild).setAttribute("data-key", key);
    children.set(key, (nextChild = child));
  }
  return keys.map((key) => /** @type {HTMLElement} */ (children.get(key)));
}

/**
 * Shows a list item for each of `entries`, with a button for each of its tasks.
 * @param {string} selector
 * @param {ListEntry[]} entries
 */
export function showList(selector, entries) {
  const items = updateChildren(
    getElement(selector),
    entries.map(({ key }) => key),
    "li",
  );
  for (const [index, { text, tasks = {} }] of entries.entries()) {
    const item = /** @type {HTMLElement} */ (items[index]);
    const label = item.querySelector("span") ?? item.appendChild(document.createElement("span"));
    if (label.textContent !== text) label.textContent = text;
    for (const button of updateChildren(item, Object.keys(tasks), "button")) {
      const name = (button.textContent ||= button.dataset.key ?? "");
      bindTask(button, () => tasks[name]?.());
    }
  }
}

/** @param {bigint} timeUs */
export function formatTime(timeUs) {
  return new Date(Number(timeUs / 1_000n)).toLocaleTimeString();
}
