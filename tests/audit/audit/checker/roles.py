"""Follows roles, bans and pauses, and checks who may use the operator's rights."""

from collections.abc import Callable, Container

from audit.checker.formats import (
    RESOURCE_ERROR_CODES,
    Header,
    Reader,
    Receipt,
    Role,
    Transaction,
    read_role,
)
from audit.checker.keys import read_authority
from audit.checker.report import Promise, Report
from audit.checker.window import Window

OPERATOR = "operator"
DELEGATED_ACTIONS = ("create_account", "set_keys", "set_banned", "set_paused", "set_allowance")


class RoleModel:
    def __init__(self, report: Report, accounts: dict[str, Window]) -> None:
        self.report = report
        self.accounts = accounts
        self.roles: dict[str, Role] = {}
        self.windows: dict[str, Window] = {}
        self.banned: set[str] = set()
        self.paused: set[str] = set()

    def set_role(self, reader: Reader) -> None:
        name = reader.read_name()
        if reader.read_integer(1):
            self.roles[name] = role = read_role(reader)
            self.windows.setdefault(name, Window(0, 0, 0)).allowance_us = role.actions_per_day
        else:
            self.roles.pop(name, None)
            self.windows.pop(name, None)

    def set_flag(self, action: str, reader: Reader) -> None:
        names, name = self.banned if action == "set_banned" else self.paused, reader.read_name()
        if reader.read_integer(1):
            names.add(name)
        else:
            names.discard(name)

    def check_restrictions(
        self, transaction: Transaction, receipt: Receipt, has_code: Callable[[str], bool]
    ) -> None:
        """A contract can be paused before its first deployment is active."""
        is_unknown = receipt.error_code == "unknown_contract" and not has_code(transaction.contract)
        is_banned = transaction.sender in self.banned
        template = "{} is in a block, but its sender is banned"
        self.report.require(Promise.ROLES, not is_banned, template, transaction.id)
        if transaction.contract != "system" and receipt.error_code not in RESOURCE_ERROR_CODES:
            self.report.require_equal(
                Promise.ROLES,
                receipt.error_code == "contract_paused",
                any(call.contract in self.paused for call in transaction.calls) and not is_unknown,
                "whether {} failed as contract_paused",
                transaction.id,
            )

    def is_permitted(self, transaction: Transaction, unrecoverable: Container[str]) -> bool:
        """Returns whether the role of the sender covers one of DELEGATED_ACTIONS."""
        if (role := self.roles.get(transaction.sender)) is None:
            return False
        reader = Reader(transaction.args)
        target = reader.read_name()
        is_staff = target == OPERATOR or target in self.roles
        match transaction.action:
            case "create_account":
                read_authority(reader)
                return role.can_create_accounts and reader.read_integer() <= role.max_allowance_us
            case "set_keys":
                is_player = not is_staff and target not in unrecoverable
                is_within_limit = self.accounts[target].allowance_us <= role.max_allowance_us
                return role.can_recover and is_player and is_within_limit
            case "set_allowance":
                allowance_us = reader.read_integer()
                is_raise = (
                    self.accounts[target].allowance_us <= allowance_us <= role.max_allowance_us
                )
                return role.can_raise_allowances and is_raise and not is_staff
            case "set_banned":
                return role.can_ban and not is_staff
            case _:
                return role.can_pause

    def check_delegated_action(
        self,
        header: Header,
        transaction: Transaction,
        receipt: Receipt,
        unrecoverable: Container[str],
    ) -> None:
        """Checks the outcome, and charges the role. `unrecoverable` are deployers and sponsors."""
        sender, action = transaction.sender, transaction.action
        target = Reader(transaction.args).read_name()
        if (action, target) == ("set_banned", OPERATOR):
            is_banned = receipt.error_code is None and bool(transaction.args[-1])
            template = "set_banned by {} in {} bans the operator"
            self.report.require(Promise.ROLES, not is_banned, template, sender, transaction.id)
            return
        is_own_keys = (action, target) == ("set_keys", sender)
        if sender == OPERATOR or is_own_keys or receipt.error_code in RESOURCE_ERROR_CODES:
            return
        window = self.windows.get(sender)
        is_exhausted = window is not None and window.get_available_us(header.slot) == 0
        expected: list[str | None] = ["role_limit_exceeded"] if is_exhausted else []
        if header.protocol_version == 1 and action in ("set_banned", "set_paused"):
            expected = ["unknown_action"]
        elif not self.is_permitted(transaction, unrecoverable):
            expected.append("unauthorized")
        elif not is_exhausted:
            expected.append(None)
        self.report.coverage[f"delegated {action}: {receipt.error_code or 'executed'}"] += 1
        template = "{} by {} in {}: error_code is {}, expected one of {}"
        values = (action, sender, transaction.id, receipt.error_code, expected)
        self.report.require(Promise.ROLES, receipt.error_code in expected, template, *values)
        if window and receipt.error_code is None:
            window.charge_bill(header.slot, 1)
