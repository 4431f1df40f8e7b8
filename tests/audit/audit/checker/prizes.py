"""A model of the recorder's game and bank, which follows each prize until it is paid."""

from audit.checker.formats import (
    RESOURCE_ERROR_CODES,
    Call,
    Event,
    Header,
    OwedCall,
    Reader,
    Receipt,
    Transaction,
    get_outcome,
)
from audit.checker.report import Promise, Report
from audit.record import CLEAR_ACTION, DRAW_ACTION, PAID_EVENT, PAY_ACTION, WON_EVENT, Exchange

MAX_BALANCE = 2**64 - 1


def format_call_id(transaction_id: str, index: int) -> str:
    return f"{transaction_id}{index:02x}"


class PrizeModel:
    """`balances` is by bank and winner. `first_attempts` also keeps the calls that were paid."""

    def __init__(self, report: Report, paused: set[str]) -> None:
        self.report = report
        self.paused = paused
        self.banks: set[str] = set()
        self.balances: dict[tuple[str, str], int] = {}
        self.first_attempts: dict[str, OwedCall] = {}
        self.owed_calls: dict[str, OwedCall] = {}

    def apply_entry(self, header: Header, transaction: Transaction, receipt: Receipt) -> None:
        if receipt.error_code:
            has_output = receipt.events or receipt.calls or receipt.failed_calls
            template = "{} has events or calls despite its error_code {}"
            values = (transaction.id, receipt.error_code)
            self.report.require(Promise.OVERFLOW, not has_output, template, *values)
        if transaction.action == DRAW_ACTION:
            self.apply_draw(header, transaction, receipt)
        elif transaction.action == CLEAR_ACTION and receipt.error_code is None:
            self.balances.pop((transaction.contract, Reader(transaction.args).read_name()), None)
        elif (transaction.contract, transaction.action) == ("system", "retry_call"):
            self.apply_retry(header, transaction, receipt)

    def apply_payment(self, call_id: str, call: Call, error_code: str | None) -> list[Event]:
        """Checks the outcome of one attempt, and returns the events that it must have."""
        reader = Reader(call.args)
        amount, key = reader.read_integer(), (call.contract, reader.read_name())
        balance = self.balances.get(key, 0) + amount
        expected = None
        if call.contract in self.paused:
            expected = "contract_paused"
        elif balance > MAX_BALANCE:
            expected = "arithmetic_overflow"
        if error_code != "time_exceeded":
            is_overflow = "arithmetic_overflow" in (error_code, expected)
            promise = Promise.OVERFLOW if is_overflow else Promise.OWED_CALLS
            self.report.require_equal(promise, error_code, expected, "call {}: error_code", call_id)
        if error_code:
            return []
        self.balances[key] = balance
        return [Event(call.contract, PAID_EVENT, call.args)]

    def apply_draw(self, header: Header, transaction: Transaction, receipt: Receipt) -> None:
        report, version = self.report, header.protocol_version
        if receipt.draws and version >= 2:
            # Before version 5, the producer can end a run that has drawn.
            is_ended = version < 5 and receipt.error_code == "time_exceeded"
            is_kept = receipt.error_code is None or is_ended
            report.coverage["draws that a producer ended"] += receipt.error_code is not None
            template = "the draw of {} is cancelled as {}"
            report.require(Promise.DRAWS, is_kept, template, transaction.id, receipt.error_code)
        if receipt.error_code:
            return
        reader = Reader(transaction.args)
        reader.read_name()
        encoded_winner, bank = reader.get_bytes_since(0), reader.read_name()
        self.banks.add(bank)
        amounts = [int.from_bytes(draw, "little") >> 2 for draw in receipt.draws]
        prizes = [amount.to_bytes(8, "little") + encoded_winner for amount in amounts]
        events = [Event(transaction.contract, WON_EVENT, prize) for prize in prizes]
        error_codes = dict(enumerate(call.error_code for call in receipt.calls))
        expected_calls = []
        for index, prize in enumerate(prizes):
            call_id, call = format_call_id(transaction.id, index), Call(bank, PAY_ACTION, prize)
            error_code = receipt.failed_calls.get(index) or error_codes.get(index)
            report.coverage[f"calls under version {version}: {error_code or 'executed'}"] += 1
            call_events = self.apply_payment(call_id, call, error_code)
            events += call_events
            if version >= 3:
                expected_calls.append((call, len(call_events)))
                self.first_attempts[call_id] = OwedCall(
                    transaction.contract, transaction.sender, header.height, call, error_code
                )
                if error_code:
                    self.owed_calls[call_id] = self.first_attempts[call_id]
        calls = [(call.call, call.event_count) for call in receipt.calls]
        report.require_equal(Promise.OWED_CALLS, calls, expected_calls, "{}: calls", transaction.id)
        self.check_events(transaction, receipt, events)

    def apply_retry(self, header: Header, transaction: Transaction, receipt: Receipt) -> None:
        error_code, call_id = receipt.error_code, transaction.args.hex()
        self.report.coverage[f"retries: {error_code or 'executed'}"] += 1
        if error_code in RESOURCE_ERROR_CODES:
            return
        owed = self.owed_calls.get(call_id)
        if owed is None or owed.debtor in self.paused:
            expected = "contract_paused" if owed else "call_not_owed"
            template = "retry of {} in block {}: error_code"
            self.report.require_equal(
                Promise.OWED_CALLS, error_code, expected, template, call_id, header.height
            )
            return
        self.check_events(transaction, receipt, self.apply_payment(call_id, owed.call, error_code))
        if error_code is None:
            del self.owed_calls[call_id]

    def check_events(self, transaction: Transaction, receipt: Receipt, events: list[Event]) -> None:
        self.report.require_equal(
            Promise.OWED_CALLS, receipt.events, events, "{}: events", transaction.id
        )

    def check_call_read(self, exchange: Exchange, subject: str) -> None:
        report, response = self.report, exchange.response
        if (attempt := self.first_attempts.get(exchange.request)) is None:
            report.require(Promise.OWED_CALLS, False, "{}: no block has this call", subject)
            return
        expected = {
            "debtor": attempt.debtor,
            "sender": attempt.sender,
            "height": attempt.height,
            "is_owed": exchange.request in self.owed_calls,
        }
        report.require_fields(Promise.OWED_CALLS, response, expected, subject)
        if response["receipt"]:
            outcome = {"outcome": get_outcome(attempt.error_code), "error_code": attempt.error_code}
            report.require_fields(Promise.OWED_CALLS, response["receipt"], outcome, subject)

    def check_owed_page(self, exchange: Exchange, subject: str) -> None:
        """Checks the first page of one sender's owed calls, which are in the order of their ids."""
        page = exchange.response
        actual = [(call["id"], call["height"], call["error_code"]) for call in page["calls"]]
        expected = sorted(
            (call_id, owed.height, owed.error_code)
            for call_id, owed in self.owed_calls.items()
            if owed.sender == exchange.request
        )
        if page["next_cursor"]:
            expected = expected[: len(actual)]
        self.report.require_equal(Promise.OWED_CALLS, actual, expected, "{}", subject)
