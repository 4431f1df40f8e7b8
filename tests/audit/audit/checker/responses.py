"""Extracts what a response of docs/reference/api.md claims."""

from base64 import b64decode

from audit.checker.formats import Reader, Transaction, read_signed_transaction
from audit.record import Exchange, Json, Kind


def get_transaction_result(exchange: Exchange) -> Json:
    """Returns `{id, status, error?, receipt?}`, or None if `exchange` has no such result."""
    if exchange.http_status != 200 or exchange.kind not in (Kind.SUBMIT, Kind.LOOKUP):
        return None
    return exchange.response["results"][0] if exchange.kind == Kind.SUBMIT else exchange.response


def get_error_code(exchange: Exchange) -> str | None:
    """Returns the error code of the response's one transaction."""
    code: str | None = (get_transaction_result(exchange) or {}).get("error", {}).get("code")
    return code


def get_allowance_refusal(exchange: Exchange) -> Json:
    error = (get_transaction_result(exchange) or {}).get("error")
    return error if error and error["code"] == "allowance_exceeded" else None


def decode_submission(exchange: Exchange) -> Transaction:
    return read_signed_transaction(Reader(b64decode(exchange.request)))


def get_head_height(exchange: Exchange) -> int | None:
    """Returns the node's final height when it answered, if the response names it."""
    if exchange.http_status != 200:
        return None
    if exchange.kind == Kind.STATUS:
        return int(exchange.response["final_height"])
    if exchange.kind == Kind.CALL:
        return exchange.height
    if exchange.kind not in (Kind.SUBMIT, Kind.LOOKUP, Kind.STREAM, Kind.FEED, Kind.ROWS):
        return int(exchange.response["height"])
    refusal = get_allowance_refusal(exchange)
    return int(refusal["details"]["height"]) if refusal else None


def get_confirmed_height(exchange: Exchange) -> int | None:
    """Returns a height that the response confirms as final, and that later reads must reach.

    After a receipt from a WebSocket, a client has to ask for its height.
    """
    receipt = (get_transaction_result(exchange) or {}).get("receipt")
    return (
        int(receipt["height"]) if receipt and not exchange.is_socket else get_head_height(exchange)
    )
