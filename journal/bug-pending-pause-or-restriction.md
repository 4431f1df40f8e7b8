# A pending pause, or a restriction without a base, can undo a later change

Status: open.

**Found by** reading 041e070, the fix for [pending restrictions](bug-pending-restriction-or-session-key.md).

**Symptom.** A pause or a restriction is delayed, and is repeated and undone meanwhile. If it arrives before its expiry,
it takes effect again, also under protocol version 4.

**Cause.** The base of a pause holds no count. `tx sign` attaches no base to most restrictions, nor does the TypeScript
client to `remove_key`, and a change without a base is never stale.

**No fix was attempted.** The likely fix is to include `pause_count` in the base of a pause, and to attach a base in both clients.

**Test.** `known_issue_pending_pause_is_stale_after_a_resumption` and
`known_issue_pending_ban_without_a_base_is_stale_after_an_unban` are expected to fail. The second builds its own
transaction and runs neither client, so a fix in the clients must replace it.
