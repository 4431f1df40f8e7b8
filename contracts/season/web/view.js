// Builds the page's elements, and runs one of the player's tasks at a time.

import { MeterchainError } from "./client.js";

const ERROR_MESSAGES = new Map([
  ["insufficient_balance", "You do not have enough coins."],
  ["season_not_open", "The season is not open."],
  ["too_late", "That was too late."],
  ["bid_too_low", "Someone has bid more."],
  ["match_exists", "Someone else has joined that match."],
  ["unauthorized", "Your session has ended. Sign out, and sign in again."],
  ["passkey_cancelled", "No passkey was used. Try again when you are ready."],
  ["passkey_exists", "That device has your passkey already. Choose another."],
  ["unknown_passkey", "That passkey no longer belongs to an account."],
  [
    "invalid_recovery_link",
    "This link has expired, or has been used or replaced. Ask the staff for a new one.",
  ],
]);

/** @param {string} selector */
export function getElement(selector) {
  const element = document.querySelector(selector);
  if (!(element instanceof HTMLElement)) throw new Error(`no element matches ${selector}`);
  return element;
}

/** @param {unknown} error */
export function showError(error) {
  const knownMessage = error instanceof MeterchainError ? ERROR_MESSAGES.get(error.code) : undefined;
  const textContent = knownMessage ?? (error instanceof Error ? error.message : String(error));
  Object.assign(getElement("#error"), { hidden: false, textContent });
}

/**
 * Disables all controls until `task` has ended.
 * @param {() => unknown} task
 */
export async function runTask(task) {
  getElement("#error").hidden = true;
  getElement("fieldset").toggleAttribute("disabled", true);
  try {
    await task();
  } catch (error) {
    showError(error);
  }
  getElement("fieldset").toggleAttribute("disabled", false);
}

/**
 * @param {HTMLElement} button
 * @param {() => unknown} task
 */
export function bindTask(button, task) {
  // The second click of a double click has a `detail` of 2.
  button.onclick = (event) => event.detail > 1 || runTask(task);
  return button;
}

/**
 * Returns a list item with `text`, and a button for each entry of `tasks`.
 * @param {string} text
 * @param {Record<string, () => unknown>} tasks
 */
export function createListItem(text, tasks = {}) {
  const item = document.createElement("li");
  item.append(Object.assign(document.createElement("span"), { textContent: text }));
  for (const [textContent, task] of Object.entries(tasks))
    item.append(bindTask(Object.assign(document.createElement("button"), { textContent }), task));
  return item;
}

/** @param {bigint} timeUs */
export function formatTime(timeUs) {
  return new Date(Number(timeUs / 1_000n)).toLocaleTimeString();
}
