// Keeps one total for each account. It uses the host interface directly, without an SDK.

import * as host from "./meterchain";

const INVALID_ARGUMENTS: u32 = 1;
const ZERO_AMOUNT: u32 = 2;
const MAX_NAME_BYTES = 32;
const KEY_PREFIX = "totals\0";
const RESERVED_FUEL: u64 = 200_000;

// All memory is static: AssemblyScript's allocator needs a start function, which the engine refuses.
const KEY = memory.data(64);
const EVENT_NAME = memory.data(MAX_NAME_BYTES);
const BUFFER = memory.data(16, 8);

/** Adds the argument `amount` to the sender's total and returns the total. */
export function add(): void {
  if (host.read_args(BUFFER, 8) != 8) host.abort(INVALID_ARGUMENTS);
  const amount = load<u64>(BUFFER);
  if (amount == 0) host.abort(ZERO_AMOUNT);
  const keyLength = writeSenderKey();
  storeTotal(keyLength, addChecked(loadTotal(keyLength), amount));
}

/** Adds a random number from 0 to 255 to the sender's total and returns the total. */
export function add_random(): void {
  const keyLength = writeSenderKey();
  const total = loadTotal(keyLength);
  // The largest sum is checked before the draw, so that no failure depends on it.
  addChecked(total, u8.MAX_VALUE);
  host.reserve_fuel(RESERVED_FUEL);
  host.draw_random(BUFFER, 1);
  storeTotal(keyLength, addChecked(total, load<u8>(BUFFER)));
}

/** AssemblyScript's `+` wraps, so the contract reports an overflow itself. */
function addChecked(left: u64, right: u64): u64 {
  if (right > u64.MAX_VALUE - left) host.abort_overflow();
  return left + right;
}

/** Writes the table name and the sender's name to `KEY`, each followed by a zero byte. */
function writeSenderKey(): i32 {
  const prefixLength = writeText(KEY_PREFIX, KEY);
  return prefixLength + host.get_sender(KEY + prefixLength, MAX_NAME_BYTES) + 1;
}

function loadTotal(keyLength: i32): u64 {
  return host.get_row(KEY, keyLength, BUFFER, 8) < 0 ? 0 : load<u64>(BUFFER);
}

function storeTotal(keyLength: i32, total: u64): void {
  store<u64>(BUFFER, total);
  host.set_row(KEY, keyLength, BUFFER, 8);
  host.set_return_value(BUFFER, 8);

  store<u64>(BUFFER, host.get_time_us());
  store<u64>(BUFFER, host.get_cpu_us(), 8);
  host.emit_event(EVENT_NAME, writeText("added", EVENT_NAME), BUFFER, 16);
}

/** Writes `text` to `output` as UTF-8 and returns its length in bytes. */
function writeText(text: string, output: usize): i32 {
  return i32(String.UTF8.encodeUnsafe(changetype<usize>(text), text.length, output));
}
