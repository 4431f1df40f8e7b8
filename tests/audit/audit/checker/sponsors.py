"""Follows the sponsors' offers, and each player's window with each sponsor."""

from collections import defaultdict

from audit.checker.formats import (
    Header,
    Reader,
    Scope,
    Sponsorship,
    Transaction,
    read_account_key,
    read_sponsorship,
)
from audit.checker.scopes import covers_calls, list_contracts
from audit.checker.window import Window


def is_covered(protocol_version: int, scope: Scope, transaction: Transaction) -> bool:
    """Returns whether an offer for `scope` pays for `transaction`, whose arguments are valid."""
    if not scope or covers_calls(scope, transaction):
        return bool(scope)
    if protocol_version < 5 or transaction.contract != "system":
        return False
    if transaction.action == "add_key":
        session = read_account_key(Reader(transaction.args)).session
        return session is not None and bool(list_contracts(session[0]) & list_contracts(scope))
    return transaction.action == "remove_key"


class SponsorModel:
    """`windows` is by sponsor and player. Like the state, it does not hold their allowances."""

    def __init__(self) -> None:
        self.offers: dict[str, Sponsorship] = {}
        self.windows: defaultdict[tuple[str, str], Window] = defaultdict(lambda: Window(0, 0, 0))

    def set_sponsorship(self, sponsor: str, reader: Reader) -> None:
        if offer := read_sponsorship(reader):
            self.offers[sponsor] = offer
        else:
            self.offers.pop(sponsor, None)

    def list_scopes(self, banned: set[str]) -> dict[str, Scope]:
        return {name: offer.scope for name, offer in self.offers.items() if name not in banned}

    def get_player_window(self, sponsor: str, player: str) -> Window:
        """Returns a copy, whose allowance is 0 without an offer."""
        stored = self.windows.get((sponsor, player), Window(0, 0, 0))
        allowance_us = self.offers[sponsor].player_allowance_us if sponsor in self.offers else 0
        return Window(allowance_us, stored.scaled_usage, stored.last_charged_slot)

    def is_sponsored(self, header: Header, transaction: Transaction, banned: set[str]) -> bool:
        scope = self.list_scopes(banned).get(transaction.payer, ())
        return is_covered(header.protocol_version, scope, transaction)
