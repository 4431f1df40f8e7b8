"""The calls that a session key may sign, or that a sponsor pays for."""

from audit.checker.formats import Scope, Transaction
from audit.record import Json


def covers_calls(scope: Scope, transaction: Transaction) -> bool:
    return all(
        call.contract in scope or f"{call.contract}:{call.action}" in scope
        for call in transaction.calls
    )


def list_contracts(scope: Scope) -> set[str]:
    return {entry.partition(":")[0] for entry in scope}


def parse_scope(value: Json) -> Scope:
    """`value` is a session or an offer from the genesis file or the API."""
    return (value["contract"],) if "contract" in value else tuple(value.get("calls", ()))
