"""An asyncio client for meterchain nodes; see `docs/guide/python.md`."""

from .client import CallResult, Client
from .contract import Call, Event, Row, Table
from .errors import (
    AbiError,
    ApiError,
    ExecutionError,
    MeterchainError,
    PendingTransactionError,
    UndecodableResultError,
    UnknownOutcomeError,
)
from .feeds import Block, EventBlock, RowView
from .keys import SecretKey, Signer, SigningKey
from .receipt import Receipt
from .transaction import SignedTransaction, Transaction

__all__ = [
    "AbiError",
    "ApiError",
    "Block",
    "Call",
    "CallResult",
    "Client",
    "Event",
    "EventBlock",
    "ExecutionError",
    "MeterchainError",
    "PendingTransactionError",
    "Receipt",
    "Row",
    "RowView",
    "SecretKey",
    "SignedTransaction",
    "Signer",
    "SigningKey",
    "Table",
    "Transaction",
    "UndecodableResultError",
    "UnknownOutcomeError",
]
