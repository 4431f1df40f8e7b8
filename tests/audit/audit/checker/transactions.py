"""Compares every status and receipt that a client got with the final chain."""

from collections import defaultdict

from audit.checker.chain import ChainModel, Restrictions
from audit.checker.formats import Block, Receipt, Transaction, get_outcome
from audit.checker.prizes import format_call_id
from audit.checker.report import Promise
from audit.checker.responses import decode_submission, get_transaction_result
from audit.checker.scopes import covers_calls
from audit.checker.selections import list_feed_blocks
from audit.checker.timeline import HeightBounds
from audit.record import Exchange, Json, Kind, TransportError

# A transaction that a running node holds for this many blocks counts as lost if it then expires.
MAX_INCLUSION_DELAY_BLOCKS = 240


def get_expiry_slot(transaction_id: str) -> int:
    return int(transaction_id[:16], 16)


class TransactionChecker:
    def __init__(self, model: ChainModel, exchanges: list[Exchange], bounds: HeightBounds) -> None:
        self.model = model
        self.report = model.report
        self.bounds = bounds
        self.exchanges_by_id: defaultdict[str, list[Exchange]] = defaultdict(list)
        self.receipts_by_id: defaultdict[str, list[tuple[str, Json]]] = defaultdict(list)
        for exchange in exchanges:
            if exchange.kind in (Kind.SUBMIT, Kind.LOOKUP):
                is_submission = exchange.kind == Kind.SUBMIT
                transaction_id = (
                    decode_submission(exchange).id if is_submission else exchange.request
                )
                self.exchanges_by_id[transaction_id].append(exchange)
                if receipt := (get_transaction_result(exchange) or {}).get("receipt"):
                    self.receipts_by_id[transaction_id].append((exchange.node, receipt))
            pages = list_feed_blocks(exchange)
            if exchange.kind in (Kind.HISTORY, Kind.TOPIC_HISTORY) and exchange.http_status == 200:
                pages = [exchange.response]
            for page in pages:
                for receipt in page["transactions"]:
                    self.receipts_by_id[receipt["id"]].append((exchange.node, receipt))

    def check_receipts(self, block: Block) -> None:
        """Compares the receipts that clients got for the transactions of `block`."""
        for transaction, receipt in block.entries:
            for node, actual in self.receipts_by_id.pop(transaction.id, ()):
                inputs = {
                    kind: [item["value"] for item in actual["inputs"] if item["kind"] == kind]
                    for kind in ("time", "cpu", "random")
                }
                expected = {
                    "id": transaction.id,
                    "height": block.header.height,
                    "sender": transaction.sender,
                    "sponsor": transaction.sponsor or "absent",
                    "action": transaction.action,
                    "outcome": receipt.outcome,
                    "error_code": receipt.error_code,
                    "cpu_us": receipt.cpu_us,
                    "charged_us": receipt.charged_us,
                    "fuel": receipt.fuel,
                    "resource_us": receipt.resource_us,
                    "time": receipt.times_us,
                    "cpu": receipt.cpu_readings_us,
                    "random": [draw.hex() for draw in receipt.draws],
                }
                subject = f"receipt of {transaction.id} from {node}"
                self.report.require_fields(
                    Promise.SINGLE_CHARGE, {"resource_us": 0} | actual | inputs, expected, subject
                )
                self.check_output(transaction, receipt, actual, subject)
                calls = [
                    (call["contract"], call["action"]) for call in actual.get("leading_calls", [])
                ]
                self.report.require_equal(
                    Promise.SINGLE_CHARGE,
                    (calls, actual.get("failed_call_index")),
                    (
                        [(call.contract, call.action) for call in transaction.leading_calls],
                        receipt.failed_call_index,
                    ),
                    "{}: leading calls and failed_call_index",
                    subject,
                )

    def check_output(
        self, transaction: Transaction, receipt: Receipt, actual: Json, subject: str
    ) -> None:
        """Compares the events and the calls after a draw of a receipt that a client got."""
        events = [(event["contract"], event["name"]) for event in actual["events"]]
        expected_events = [(event.contract, event.name) for event in receipt.events]
        self.report.require_equal(
            Promise.SINGLE_CHARGE, events, expected_events, "{}: events", subject
        )
        calls = [(call["id"], call["outcome"]) for call in actual.get("calls", [])]
        failures = {call["index"]: call["error_code"] for call in actual.get("failed_calls", [])}
        expected_calls, expected_failures = [], dict(receipt.failed_calls)
        for index, call in enumerate(receipt.calls):
            call_id = format_call_id(transaction.id, index)
            expected_calls.append((call_id, get_outcome(call.error_code)))
            if call.error_code:
                expected_failures[index] = call.error_code
        if calls or failures or expected_calls or expected_failures:
            expected = (expected_calls, expected_failures)
            self.report.require_equal(
                Promise.OWED_CALLS, (calls, failures), expected, "{}: calls", subject
            )

    def check_statuses(self) -> None:
        """Checks every status, once the model has the whole chain."""
        for transaction_id, receipts in self.receipts_by_id.items():
            template = "{} gave a receipt for {}, which is not in the chain"
            self.report.require(Promise.DURABILITY, False, template, receipts[0][0], transaction_id)
        for transaction_id, exchanges in self.exchanges_by_id.items():
            for exchange in exchanges:
                if result := get_transaction_result(exchange):
                    self.check_status(transaction_id, exchange, result)
            submissions = [exchange for exchange in exchanges if exchange.kind == Kind.SUBMIT]
            if any(has_status(submission, "pending") for submission in submissions):
                self.check_key_acceptance(transaction_id, submissions)
            if submissions and all(map(has_admitted_nothing, submissions)):
                if any(exchange.http_status not in (None, 200) for exchange in submissions):
                    self.report.coverage["transactions that got only errors"] += 1
                is_absent = transaction_id not in self.model.heights_by_id
                is_absent &= not any(has_status(exchange, "pending") for exchange in exchanges)
                template = "{} is pending or in the chain although every submission was refused"
                self.report.require(Promise.TRANSACTION_STATUS, is_absent, template, transaction_id)

    def check_status(self, transaction_id: str, exchange: Exchange, result: Json) -> None:
        report, status = self.report, result["status"]
        error_code = result.get("error", {}).get("code", "")
        report.coverage[f"statuses: {status} {error_code}".strip()] += 1
        subject = (
            f"{exchange.node} answered {status} for {transaction_id} at time {exchange.sent_at:.3f}"
        )
        report.require_fields(Promise.TRANSACTION_STATUS, result, {"id": transaction_id}, subject)
        height = self.model.heights_by_id.get(transaction_id)
        if status == "final":
            template = "{}, but it is not in the chain"
            report.require(Promise.DURABILITY, height is not None, template, subject)
        elif "expired" in (status, error_code):
            is_expired = height is None and self.model.headers[-1].slot >= get_expiry_slot(
                transaction_id
            )
            template = "{}, but it is unexpired or in a block (height {})"
            report.require(Promise.TRANSACTION_STATUS, is_expired, template, subject, height)
        elif error_code == "history_unavailable" and height is not None:
            head = self.model.headers[self.select_heights(exchange)][-1:]
            is_past = all(header.slot > get_expiry_slot(transaction_id) for header in head)
            is_pruned = height < result["error"]["details"]["first_height"]
            template = "{}, but it is unexpired or the node has its block {}"
            report.require(Promise.FRESHNESS, is_past and is_pruned, template, subject, height)
        elif height is not None:
            minimum = self.bounds.get_minimum_height(exchange.node, exchange.sent_at)
            template = "{}, but it is in block {} and the node must have had block {}"
            report.require(Promise.FRESHNESS, height > minimum, template, subject, height, minimum)
        if status == "final":
            self.check_finality(transaction_id, exchange, subject)
        if error_code == "invalid_signature":
            self.check_key_refusal(exchange, subject)
        elif error_code == "wrong_incarnation":
            self.check_incarnation_refusal(exchange, subject)
        elif error_code in ("account_banned", "contract_paused", "not_sponsored"):
            self.check_restriction_refusal(exchange, error_code, subject)
        if status == "pending":
            self.check_acceptance(transaction_id, exchange, subject)

    def select_heights(self, exchange: Exchange) -> slice:
        """Returns the heights from which the node can have answered."""
        first_height = self.bounds.get_minimum_height(exchange.node, exchange.sent_at)
        return slice(first_height, None if exchange.height is None else exchange.height + 1)

    def check_restriction_refusal(self, exchange: Exchange, error_code: str, subject: str) -> None:
        transaction, heights = decode_submission(exchange), self.select_heights(exchange)
        is_justified = any(
            error_code in list_refusal_codes(restrictions, transaction)
            for restrictions in self.model.restrictions[heights]
        )
        promise = Promise.SPONSORS if error_code == "not_sponsored" else Promise.ROLES
        template = "{}, but nothing justifies {} from height {} to {}"
        values = (subject, error_code, heights.start, exchange.height)
        self.report.require(promise, is_justified, template, *values)

    def check_incarnation_refusal(self, exchange: Exchange, subject: str) -> None:
        incarnation = decode_submission(exchange).incarnation or 0
        headers = self.model.headers[self.select_heights(exchange)]
        is_justified = any(header.incarnation != incarnation for header in headers)
        template = "{}, but it names the chain's incarnation {}"
        self.report.require(Promise.HISTORY, is_justified, template, subject, incarnation)

    def check_key_refusal(self, exchange: Exchange, subject: str) -> None:
        """Only the sender's keys, or an assertion that breaks a rule, justify the refusal."""
        transaction, heights = decode_submission(exchange), self.select_heights(exchange)
        headers = self.model.headers[heights]
        is_justified = not all(
            self.model.keys.is_authorized_after(header, transaction) for header in headers
        )
        template = "{}, but its key is valid from height {} to {}"
        values = (subject, heights.start, exchange.height)
        self.report.require(Promise.RECONFIGURATION, is_justified, template, *values)

    def check_key_acceptance(self, transaction_id: str, submissions: list[Exchange]) -> None:
        """One valid submission suffices, because nodes forward it and its id stays `pending`."""
        is_justified = any(
            self.model.keys.is_authorized_after(header, decode_submission(submission))
            for submission in submissions
            if not has_admitted_nothing(submission)
            for header in self.model.headers[self.select_heights(submission)]
        )
        template = "{} is pending, but its key was invalid at every submission"
        self.report.require(Promise.RECONFIGURATION, is_justified, template, transaction_id)

    def check_finality(self, transaction_id: str, decision: Exchange, subject: str) -> None:
        """Requires that a lookup never takes back what the same process reported as final."""
        timeline = self.bounds.timelines[decision.node]
        is_revoked = any(
            (later.node, later.kind) == (decision.node, Kind.LOOKUP)
            and later.sent_at > decision.received_at
            and (has_status(later, "pending") or has_status(later, "unknown"))
            and not timeline.may_have_exited(decision.sent_at, later.received_at)
            for later in self.exchanges_by_id[transaction_id]
        )
        self.report.require(Promise.FRESHNESS, not is_revoked, "{}, and later undecided", subject)

    def check_acceptance(self, transaction_id: str, acceptance: Exchange, subject: str) -> None:
        """Requires that a node keeps what it accepted for as long as its process runs."""
        timeline = self.bounds.timelines[acceptance.node]
        is_dropped = any(
            later.node == acceptance.node
            and later.sent_at > acceptance.received_at
            and has_status(later, "unknown")
            and not timeline.may_have_exited(acceptance.sent_at, later.received_at)
            for later in self.exchanges_by_id[transaction_id]
        )
        self.report.require(Promise.PENDING_BILLS, not is_dropped, "{}, and later unknown", subject)
        if transaction_id in self.model.heights_by_id or timeline.may_have_exited(
            acceptance.sent_at
        ):
            return
        headers = self.model.headers
        deadline_height = (
            timeline.get_height_before(acceptance.received_at) + MAX_INCLUSION_DELAY_BLOCKS
        )
        has_expired_early = (
            get_expiry_slot(transaction_id) < headers[min(deadline_height, len(headers) - 1)].slot
        )
        template = "{} and kept running, but it is not in the chain"
        self.report.require(Promise.PENDING_BILLS, has_expired_early, template, subject)


def list_refusal_codes(restrictions: Restrictions, transaction: Transaction) -> list[str]:
    sponsor = transaction.sponsor
    conditions = {
        "account_banned": transaction.sender in restrictions.banned,
        "contract_paused": any(call.contract in restrictions.paused for call in transaction.calls),
        "not_sponsored": sponsor is not None
        and not covers_calls(restrictions.scopes.get(sponsor, ()), transaction),
    }
    return [code for code, applies in conditions.items() if applies]


def has_admitted_nothing(submission: Exchange) -> bool:
    """An HTTP error and `refused` promise this. A connection that failed later promises nothing."""
    if submission.http_status is None:
        return submission.transport_error == TransportError.REFUSED
    return submission.http_status != 200 or has_status(submission, "refused")


def has_status(exchange: Exchange, status: str) -> bool:
    result = get_transaction_result(exchange)
    return result is not None and result["status"] == status
