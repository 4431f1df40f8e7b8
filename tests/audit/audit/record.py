"""The files of a record, which are all that the recorder and the checker have in common."""

import json
from dataclasses import dataclass
from enum import IntEnum, StrEnum
from pathlib import Path
from typing import Any, TypeAlias

Json: TypeAlias = Any

GENESIS_FILE = "genesis.json"
EXCHANGES_FILE = "exchanges.jsonl"
FAULTS_FILE = "faults.jsonl"
BLOCKS_FILE = "chain.blocks"
ABANDONED_BLOCKS_FILE = "abandoned.blocks"
STATE_FILE = "state.json"
END_STATE_FILE = "end-state.json"
REPORT_FILE = "report.json"

BLOCKS_FILE_HEADER = b"meterchain/blocks/v1\n"
RESUMED_BLOCKS_FILE_HEADER = b"meterchain/blocks/v2\n"
# The action of the recorder's own contract. It returns the last 8 bytes of its module.
P256_ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551
PROBE_ACTION = "get_version"
# The actions and events of recorder/contracts.
DRAW_ACTION = "draw_prizes"
PAY_ACTION = "pay_prize"
CLEAR_ACTION = "clear_balance"
WON_EVENT = "prize_won"
PAID_EVENT = "prize_paid"
SET_TIMER_ACTION = "set_timer"
FIRE_TIMER_ACTION = "fire_timer"


class TimerMode(IntEnum):
    """What a timer does. From ABORT on, a call first cancels the one with the next key.

    ABORT and OVERFLOW fail in every third slot. REPEAT schedules its own key as SUCCEED.
    """

    CANCEL = 0
    SUCCEED = 1
    ABORT = 2
    OVERFLOW = 3
    REPEAT = 4
    CANCEL_NEXT = 5


BET_ACTION = "place_bet"
SETTLE_ACTION = "settle_bet"


class Kind(StrEnum):
    """The endpoint of a request."""

    STATUS = "status"
    SUBMIT = "submit"
    LOOKUP = "lookup"
    ACCOUNT = "account"
    BALANCE = "balance"
    CONTRACT = "contract"
    HISTORY = "history"
    STREAM = "stream"
    SPONSORED_ACCOUNT = "sponsored_account"
    TOPIC_HISTORY = "topic_history"
    CALL = "call"
    OWED_CALLS = "owed_calls"
    SCHEDULED_CALLS = "scheduled_calls"
    FEED = "feed"
    ROWS = "rows"


class TransportError(StrEnum):
    """Why a request has no response."""

    REFUSED = "refused"
    DISCONNECTED = "disconnected"
    TIMEOUT = "timeout"


@dataclass(slots=True)
class Exchange:
    """One request and its response. Times are seconds on the recorder's monotonic clock.

    `request` is a base64 transaction for SUBMIT, an id for LOOKUP and CALL, the first and last
    height for STREAM, a player and a sponsor for SPONSORED_ACCOUNT, `{filter, from_height}` for
    FEED, the query and position for ROWS, and otherwise an account name. `min_height` is the
    request's `Meterchain-Min-Height`, and `height`, `age_ms` and `is_stale` are response headers.

    A WebSocket's result is recorded like the HTTP response, with status 200 but without headers.
    The response of a FEED or of ROWS is the list of one connection's messages.
    """

    node: str
    kind: Kind
    request: Json
    sent_at: float
    received_at: float
    http_status: int | None = None
    response: Json = None
    transport_error: TransportError | None = None
    min_height: int | None = None
    height: int | None = None
    age_ms: int | None = None
    is_stale: bool | None = None
    is_socket: bool = False


@dataclass
class FaultEvent:
    """One step of fault injection, on the same clock as the exchanges."""

    time: float
    action: str
    nodes: list[str]
    damages_disk: bool = False


@dataclass
class EndState:
    """What was collected after the last fault. `statuses` and `headers` are by node name."""

    statuses: dict[str, Json]
    headers: dict[str, list[Json]]
    bench_report: Json
    verify_report: Json
    recovery_failures: list[str]


@dataclass
class Record:
    """A whole record except for its blocks, which are streamed."""

    genesis: Json
    exchanges: list[Exchange]
    faults: list[FaultEvent]
    state_dump: Json
    end_state: EndState


def read_json(path: Path) -> Json:
    return json.loads(path.read_bytes())


def read_json_lines(path: Path) -> list[Json]:
    with path.open() as lines:
        return [json.loads(line) for line in lines]


def load_record(directory: Path) -> Record:
    faults_path = directory / FAULTS_FILE
    faults = read_json_lines(faults_path) if faults_path.exists() else []
    return Record(
        genesis=read_json(directory / GENESIS_FILE),
        exchanges=[Exchange(**fields) for fields in read_json_lines(directory / EXCHANGES_FILE)],
        faults=[FaultEvent(**fields) for fields in faults],
        state_dump=read_json(directory / STATE_FILE),
        end_state=EndState(**read_json(directory / END_STATE_FILE)),
    )
