// Keeps one total for each account. It uses the host interface directly, without an SDK.

import * as host from "./meterchain";

const INVALID_ARGUMENTS: u32 = 1;
const ZERO_AMOUNT: u32 = 2;
const MAX_NAME_BYTES = 32;
const KEY_PREFIX = "totals\0";
const RESERVED_FUEL: u64 = 200_000;

/** Static memory for integers that are passed to and from the host. */
const BUFFER = memory.data(16, 8);

/** Adds the argument `amount` to the sender's total and returns the total. */
export function add(): void {
  if (host.read_args(BUFFER, 8) != 8) host.abort(INVALID_ARGUMENTS);
  const amount = load<u64>(BUFFER);
  if (amount == 0) host.abort(ZERO_AMOUNT);
  const key = createSenderKey();
  storeTotal(key, addChecked(loadTotal(key), amount));
}

/** Adds a random number from 0 to 255 to the sender's total and returns the total. */
export function add_random(): void {
  const key = createSenderKey();
  const total = loadTotal(key);
  // The largest sum is checked before the draw, so that no failure depends on it.
  addChecked(total, u8.MAX_VALUE);
  host.reserve_fuel(RESERVED_FUEL);
  host.draw_random(BUFFER, 1);
  storeTotal(key, addChecked(total, load<u8>(BUFFER)));
}

/** AssemblyScript's `+` wraps, so the contract reports an overflow itself. */
function addChecked(left: u64, right: u64): u64 {
  if (right > u64.MAX_VALUE - left) host.abort_overflow();
  return left + right;
}

/** Returns the table name and the sender's name, each followed by a zero byte. */
function createSenderKey(): Uint8Array {
  const key = new Uint8Array(KEY_PREFIX.length + MAX_NAME_BYTES + 1);
  key.set(encodeText(KEY_PREFIX));
  const nameLength = host.get_sender(key.dataStart + KEY_PREFIX.length, MAX_NAME_BYTES);
  return key.subarray(0, KEY_PREFIX.length + nameLength + 1);
}

function loadTotal(key: Uint8Array): u64 {
  return host.get_row(key.dataStart, key.length, BUFFER, 8) < 0 ? 0 : load<u64>(BUFFER);
}

function storeTotal(key: Uint8Array, total: u64): void {
  store<u64>(BUFFER, total);
  host.set_row(key.dataStart, key.length, BUFFER, 8);
  host.set_return_value(BUFFER, 8);

  const eventName = encodeText("added");
  store<u64>(BUFFER, host.get_time_us());
  store<u64>(BUFFER, host.get_cpu_us(), 8);
  host.emit_event(eventName.dataStart, eventName.length, BUFFER, 16);
}

function encodeText(text: string): Uint8Array {
  return Uint8Array.wrap(String.UTF8.encode(text));
}
