"""Follows every account's keys, and checks who signed each transaction."""

from bisect import bisect_right
from dataclasses import dataclass
from math import inf

from audit.checker.formats import AccountKey, Header, Reader, Transaction, read_account_key
from audit.checker.report import Promise, Report
from audit.checker.scopes import covers_calls, parse_scope
from audit.record import Json

BACKFILL_ACCOUNT_COUNT = 1_024
RECOVERY_SCOPE = ("system:set_keys",)


@dataclass(frozen=True, slots=True)
class Authority:
    keys: frozenset[AccountKey]
    threshold: int

    def is_authorized(self, slot: int, transaction: Transaction) -> bool:
        signer_keys = set(transaction.public_keys)
        keys = [key for key in self.keys if key.public_key in signer_keys]
        if len(keys) != len(transaction.public_keys) or transaction.has_invalid_assertion:
            return False
        if len(keys) == 1 and keys[0].session:
            scope, expiry_slot = keys[0].session
            return covers_calls(scope, transaction) and slot <= expiry_slot
        return len(keys) >= self.threshold and not any(key.session for key in keys)


def parse_key(key: Json) -> AccountKey:
    if key.get("scope", "full") == "full":
        return AccountKey(key["public_key"])
    session = key["scope"]["session"]
    return AccountKey(key["public_key"], (parse_scope(session), int(session["expiry_slot"])))


def parse_authority(account: Json) -> Authority:
    """`account` is from the genesis file or the API."""
    return Authority(frozenset(map(parse_key, account["keys"])), account["threshold"])


def read_authority(reader: Reader) -> Authority:
    keys = frozenset(read_account_key(reader) for _ in reader.read_count())
    return Authority(keys, reader.read_integer(1))


class KeyModel:
    def __init__(self, report: Report, genesis: Json) -> None:
        self.report = report
        self.histories = {
            account["name"]: [(0, parse_authority(account))] for account in genesis["accounts"]
        }
        has_index = genesis["protocol_version"] >= 5
        self.indexed_names = set(self.histories if has_index else ())
        # The length and name of the last account that the backfill has reached, or None after it.
        self.backfill_cursor: tuple[int, str] | None = None if has_index else (0, "")

    def is_backfilling(self, header: Header) -> bool:
        return header.protocol_version >= 5 and self.backfill_cursor is not None

    def finish_block(self, header: Header) -> None:
        if header.protocol_version < 5 or (cursor := self.backfill_cursor) is None:
            return
        positions = sorted((len(name), name) for name in self.histories)
        batch = [position for position in positions if position > cursor][:BACKFILL_ACCOUNT_COUNT]
        self.indexed_names.update(name for _, name in batch)
        self.backfill_cursor = batch[-1] if len(batch) == BACKFILL_ACCOUNT_COUNT else None

    def list_key_holders(self) -> set[tuple[str, str]]:
        """Returns the public key and the account of each entry in the index."""
        return {
            (key.public_key, name)
            for name in self.indexed_names
            for key in self.get_authority(name).keys
            if not key.session
        }

    def get_authority(self, name: str, height: float = inf) -> Authority:
        """Returns the keys after the block at `height`, by default the latest ones."""
        history = self.histories[name]
        return history[max(0, bisect_right(history, height, key=lambda entry: entry[0]) - 1)][1]

    def is_authorized_after(self, header: Header, transaction: Transaction) -> bool:
        """Returns whether a block in the slot after `header` could start with `transaction`."""
        authority = self.get_authority(transaction.sender, header.height)
        return authority.is_authorized(header.slot + 1, transaction)

    def check_authorization(self, header: Header, transaction: Transaction) -> None:
        is_authorized = self.get_authority(transaction.sender).is_authorized(
            header.slot, transaction
        )
        template = "block {} has an unauthorized transaction: {}"
        self.report.require(
            Promise.RECONFIGURATION, is_authorized, template, header.height, transaction
        )

    def list_unfunded_results(self, header: Header, transaction: Transaction) -> set[str | None]:
        """Returns the valid error codes of a `transaction` whose payer lacks its `max_cpu_us`."""
        rejection: set[str | None] = {"allowance_exceeded"}
        if header.protocol_version < 6 or transaction.contract != "system" or transaction.sponsor:
            return rejection
        reader, old = Reader(transaction.args), self.get_authority(transaction.sender)
        if transaction.action == "remove_key":
            public_key = reader.read_fixed(32).hex()
            keys = frozenset(key for key in old.keys if key.public_key[-64:] != public_key)
            new, is_redemption = Authority(keys, old.threshold), False
        elif transaction.action == "set_keys" and reader.read_name() == transaction.sender:
            new = read_authority(reader)
            is_redemption = any(
                key.session and key.session[0] == RECOVERY_SCOPE for key in old.keys
            )
        else:
            return rejection
        has_signers = sum(not key.session for key in new.keys) >= new.threshold
        if not (has_signers and (is_redemption or new.keys < old.keys)):
            return rejection
        # The remaining bytes are a base, whose staleness this model does not predict.
        return {None, *rejection} if reader.offset < len(transaction.args) else {None}

    def set_authority(self, header: Header, name: str, authority: Authority) -> None:
        self.histories.setdefault(name, []).append((header.height, authority))
        if header.protocol_version >= 5:
            self.indexed_names.add(name)

    def add_key(self, header: Header, name: str, reader: Reader) -> None:
        added, authority = read_account_key(reader), self.get_authority(name)
        keys = {
            key
            for key in authority.keys
            if not key.session
            or (key.session[1] >= header.slot and key.public_key != added.public_key)
        }
        self.set_authority(header, name, Authority(frozenset(keys | {added}), authority.threshold))

    def remove_key(self, header: Header, name: str, reader: Reader) -> None:
        public_key, authority = reader.read_fixed(32).hex(), self.get_authority(name)
        keys = frozenset(key for key in authority.keys if key.public_key[-64:] != public_key)
        self.set_authority(header, name, Authority(keys, authority.threshold))
