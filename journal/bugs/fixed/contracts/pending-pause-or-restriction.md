# A pending pause, or a restriction without a base, can undo a later change

**Found by** reading 041e070, the fix for [pending restrictions](pending-restriction-or-session-key.md).

**Symptom.** A pause or a restriction is delayed, and is repeated and undone meanwhile. If it arrives before its expiry,
it takes effect again, also under protocol version 4.

**Cause.** The base of a pause holds no count. `tx sign` attaches no base to most restrictions, nor does the TypeScript
client to `remove_key`, and a change without a base is never stale.

**Fix.** The base of a pause holds `pause_count`. The TypeScript client attaches a base to `remove_key`, and `tx sign`
to every change but [allowances and quotas](signed-limit-undoes-later-one.md), which also covers an unban and a resumption.

**Cost.** [More requests](../commands/signed-bans-expire.md) for each such change, so `tx sign` needs a node for it. Of two concurrent pauses,
the second fails as stale, with the contract paused.

**Test.** `pending_pause_is_stale_after_a_resumption`, `signed_ban_or_pause_undoes_no_later_change`, and "a delayed
removal does not remove a key that was restored" in `key-changes.test.ts`.
