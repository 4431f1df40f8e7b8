"""A model of the accounts, contracts, epochs and `arcade` balances, fed only with final blocks."""

from collections import Counter
from dataclasses import dataclass
from functools import partial

from audit.checker.deployments import DeploymentModel
from audit.checker.epochs import EpochModel
from audit.checker.formats import (
    RESOURCE_ERROR_CODES,
    Block,
    DrawTerms,
    Header,
    Reader,
    Receipt,
    Scope,
    Transaction,
)
from audit.checker.inputs import (
    check_bill,
    check_inputs,
    check_leading_calls,
    check_resources,
    compute_resource_us,
)
from audit.checker.keys import KeyModel, read_authority
from audit.checker.prizes import MAX_BALANCE, PrizeModel
from audit.checker.report import Promise, Report
from audit.checker.roles import DELEGATED_ACTIONS, RoleModel
from audit.checker.schedule import ScheduleModel
from audit.checker.scheduled_calls import ScheduledCallModel, get_max_cpu_us
from audit.checker.sponsors import SponsorModel
from audit.checker.tickets import TicketModel, compute_settlement_charge_us
from audit.checker.window import PRECISION, WINDOW_SLOTS, Window, divide_rounding_up
from audit.record import Json

MAX_LIFETIME_SLOTS = 600
CAPPED_SHARE_VERSION = 6
RETRY_RESERVE_US = 4_000_000
BALANCE_ROW_PREFIX = b"balances\0"


def decode_balances(rows: dict[bytes, bytes], prefix: bytes) -> dict[str, int]:
    return {
        key[len(prefix) : -1].decode(): int.from_bytes(value, "little")
        for key, value in rows.items()
        if key.startswith(prefix)
    }


def decode_entries(entries: list[Json]) -> dict[bytes, bytes]:
    return {bytes.fromhex(entry["key"]): bytes.fromhex(entry["value"]) for entry in entries}


def get_debt_key(header: Header, transaction: Transaction) -> tuple[str | None, str]:
    """Before version 3, a sponsored bill collects the sender's own `unpaid_us`."""
    return transaction.sponsor if header.protocol_version >= 3 else None, transaction.sender


@dataclass
class Restrictions:
    """What lets a node refuse a transaction after one block. `scopes` is by sponsor."""

    banned: frozenset[str]
    paused: frozenset[str]
    scopes: dict[str, Scope]


class ChainModel:
    """Of the `arcade` actions that move coins, it knows only `transfer`.

    `unpaid_us` is by sponsor and sender, where None stands for the sender's own.
    """

    def __init__(self, report: Report, genesis: Json) -> None:
        self.report = report
        self.epochs = EpochModel(report, genesis)
        self.schedule = ScheduleModel()
        self.keys = KeyModel(report, genesis)
        self.deployments = DeploymentModel(report, genesis)
        self.unpaid_us: Counter[tuple[str | None, str]] = Counter()
        self.windows = {
            account["name"]: Window(
                int(account["allowance_us"]),
                int(account.get("used_us", 0)) * PRECISION,
                genesis["slot"],
            )
            for account in genesis["accounts"]
        }
        self.deployers = {
            account["name"] for account in genesis["accounts"] if account.get("can_deploy")
        }
        self.sponsors = SponsorModel()
        self.roles = RoleModel(report, self.windows)
        self.prizes = PrizeModel(report, self.roles.paused)
        self.scheduled_calls = ScheduledCallModel(report, self.find_wait_reason)
        self.tickets = TicketModel(report, self.roles.paused)
        arcade = next(contract for contract in genesis["contracts"] if contract["name"] == "arcade")
        self.balances = decode_balances(decode_entries(arcade["rows"]), BALANCE_ROW_PREFIX)
        self.headers: list[Header] = []
        self.heights_by_id: dict[str, int] = {}
        self.heights_by_seed: dict[bytes, int] = {}
        self.restrictions: list[Restrictions] = []
        self.certified_height = 0

    def apply_block(self, block: Block) -> None:
        header = block.header
        self.report.coverage[f"blocks of protocol version {header.protocol_version}"] += 1
        self.report.require_equal(
            Promise.DURABILITY, header.height, len(self.headers), "height of the next block"
        )
        if self.headers:
            self.check_header(block, self.headers[-1])
            self.check_certificate(block)
        for transaction, receipt in block.entries:
            self.apply_entry(header, transaction, receipt)
        self.scheduled_calls.finish_block(header)
        self.keys.finish_block(header)
        first_height = self.heights_by_seed.setdefault(header.seed, header.height)
        template = "the first block with the seed of block {}"
        self.report.require_equal(
            Promise.DRAWS, first_height, header.height, template, header.height
        )
        self.headers.append(header)
        banned, paused = self.roles.banned, self.roles.paused
        scopes = self.sponsors.list_scopes(banned)
        self.restrictions.append(Restrictions(frozenset(banned), frozenset(paused), scopes))
        self.epochs.finish_block(header, self.tickets)

    def check_header(self, block: Block, parent: Header) -> None:
        report, header, producers = self.report, block.header, self.epochs.current.producers
        subject = f"block {header.height}"
        report.require_equal(
            Promise.DURABILITY, header.parent_id, parent.id, "{}: parent_id", subject
        )

        refill = self.epochs.current.parameters["fuel_per_slot"]
        budget = min(2 * refill, parent.fuel_bucket + (header.slot - parent.slot) * refill)
        scheduled_fuel = sum(
            receipt.fuel for transaction, receipt in block.entries if transaction.is_scheduled
        )
        if header.protocol_version >= CAPPED_SHARE_VERSION:
            budget += max(0, scheduled_fuel - divide_rounding_up(refill, 4))
        expected = {
            "producer": producers[self.schedule.apply_header(header, parent, len(producers))],
            "fuel_bucket": budget - sum(receipt.fuel for _, receipt in block.entries),
            "commitments": block.body_hashes,
        }
        report.require_fields(Promise.VALID_BLOCKS, vars(header), expected, subject)
        is_later = header.slot > parent.slot and (header.epoch, header.view) > (
            parent.epoch,
            parent.view,
        )
        report.require(
            Promise.VALID_BLOCKS, is_later, "{}: slot or view is not after its parent's", subject
        )
        is_ascending = header.incarnation >= parent.incarnation
        template = "{}: its incarnation is below its parent's"
        report.require(Promise.VALID_BLOCKS, is_ascending, template, subject)

        # A new protocol version hashes the same entries differently.
        if (
            header.protocol_version == parent.protocol_version
            and not self.keys.is_backfilling(header)
            and not self.tickets.may_write_records(block)
            and all(receipt.outcome == "rejected" for _, receipt in block.entries)
        ):
            report.coverage["blocks with only rejections"] += bool(block.entries)
            if self.schedule.is_changed:
                template = "{} changes the leader schedule, but not the state_root"
                is_new = header.state_root != parent.state_root
                report.require(Promise.VALID_BLOCKS, is_new, template, subject)
            else:
                template = "{} has only rejections, but its state_root"
                report.require_equal(
                    Promise.OVERFLOW, header.state_root, parent.state_root, template, subject
                )

    def check_certificate(self, block: Block) -> None:
        if (certificate := block.certificate) is None:
            return
        producer_count = len(self.epochs.current.producers)
        quorum = producer_count - (producer_count - 1) // 3
        signers = set(certificate.signer_indexes).intersection(range(producer_count))
        is_valid = certificate.block_id == block.header.id and len(signers) >= quorum
        template = "block {} has no quorum in {}"
        self.report.require(
            Promise.DURABILITY, is_valid, template, block.header.height, certificate
        )
        self.certified_height = block.header.height

    def apply_entry(self, header: Header, transaction: Transaction, receipt: Receipt) -> None:
        report = self.report
        report.coverage[f"receipts: {receipt.error_code or 'executed'}"] += 1
        earlier_height = self.heights_by_id.get(transaction.id)
        template = "{} has receipts at heights {} and {}"
        report.require(
            Promise.SINGLE_CHARGE,
            earlier_height is None,
            template,
            transaction.id,
            earlier_height,
            header.height,
        )
        self.heights_by_id[transaction.id] = header.height
        is_unexpired = 0 <= transaction.expiry_slot - header.slot <= MAX_LIFETIME_SLOTS
        template = "{} is outside its lifetime in slot {}"
        report.require(Promise.VALID_BLOCKS, is_unexpired, template, transaction.id, header.slot)
        check_inputs(report, header, transaction, receipt)
        self.scheduled_calls.apply_entry(header, self.epochs.current, transaction, receipt)
        if self.tickets.check_postponement(transaction, receipt):
            self.charge_contract(header, transaction, receipt)
            return
        if transaction.draw:
            self.apply_draw_entry(header, transaction, transaction.draw, receipt)
            return
        incarnation, template = transaction.incarnation or 0, "the incarnation of {}"
        report.require_equal(
            Promise.VALID_BLOCKS, incarnation, header.incarnation, template, transaction.id
        )

        self.tickets.apply_commits(header, transaction, receipt)
        check_leading_calls(report, transaction, receipt)
        check_resources(report, header.protocol_version, self.epochs.current, transaction, receipt)
        unpaid_us = self.unpaid_us[get_debt_key(header, transaction)]
        if header.protocol_version >= 6:  # It drops what earlier versions left unpaid.
            unpaid_us = 0
        if transaction.is_postponement:  # It collects the CPU time of the rejected attempt.
            unpaid_us = transaction.max_cpu_us
        check_bill(report, self.epochs.current, transaction, receipt, unpaid_us)
        if not transaction.is_scheduled:
            self.keys.check_authorization(header, transaction)
        self.deployments.check_call(header, transaction, receipt)
        has_code = partial(self.has_code, slot=header.slot)
        self.roles.check_restrictions(transaction, receipt, has_code)
        self.charge_payer(header, transaction, receipt)
        self.prizes.apply_entry(header, transaction, receipt)
        if transaction.contract == "system" and transaction.action in DELEGATED_ACTIONS:
            unrecoverable = {*self.deployers, *self.deployments.deployments, *self.sponsors.offers}
            self.roles.check_delegated_action(header, transaction, receipt, unrecoverable)
        if transaction.contract == "system" and receipt.error_code is None:
            self.apply_system_action(header, transaction)
        elif any(
            (call.contract, call.action) == ("arcade", "transfer") for call in transaction.calls
        ):
            self.apply_transfers(transaction, receipt)

    def apply_draw_entry(
        self, header: Header, transaction: Transaction, terms: DrawTerms, receipt: Receipt
    ) -> None:
        sponsor = transaction.sponsor
        has_allowance = bool(sponsor and self.windows[sponsor].get_available_us(header.slot))
        can_retry = False
        if sponsor:
            window = self.windows[sponsor]
            reserved_us = min(RETRY_RESERVE_US, window.allowance_us // 2)
            can_retry = window.get_available_us(header.slot) > reserved_us
        self.tickets.apply_draw_entry(header, transaction, terms, receipt, has_allowance=can_retry)
        charge_us = 0
        if can_retry or (has_allowance and receipt.error_code is None):
            resource_us, epoch = compute_resource_us(transaction, receipt, 0), self.epochs.current
            charge_us = compute_settlement_charge_us(
                epoch, transaction, terms, receipt, resource_us
            )
        self.report.require_equal(
            Promise.DEFERRED_DRAWS,
            receipt.resource_us,
            charge_us,
            "{}: resource_us",
            transaction.id,
        )
        if sponsor:
            self.charge_contract(header, transaction, receipt)

    def charge_contract(self, header: Header, transaction: Transaction, receipt: Receipt) -> None:
        """Charges a settlement or its postponement to its sponsor, and to no window of a player."""
        window = self.windows[transaction.payer]
        charged_us = 0 if receipt.outcome == "rejected" else receipt.resource_us
        if charged_us:
            window.charge_bill(header.slot, charged_us)
        actual, expected = (
            (receipt.charged_us, receipt.scaled_usage),
            (charged_us, window.scaled_usage),
        )
        template = "{}: the charge and scaled_usage"
        self.report.require_equal(
            Promise.DEFERRED_DRAWS, actual, expected, template, transaction.id
        )

    def has_code(self, contract: str, slot: int) -> bool:
        return bool(self.deployments.list_activated(contract, slot))

    def find_wait_reason(self, contract: str, slot: int) -> str | None:
        """Returns why the due calls of `contract` do not run."""
        if contract in self.roles.paused and self.has_code(contract, slot):
            return "contract_paused"
        if contract in self.roles.banned:
            return "account_banned"
        available_us = self.windows[contract].get_available_us(slot)
        return "allowance_exceeded" if available_us < get_max_cpu_us(self.epochs.current) else None

    def list_windows(self, header: Header, transaction: Transaction) -> list[Window]:
        """Returns the windows in which `max_cpu_us` must be available."""
        if transaction.sponsor is None or transaction.is_scheduled:
            return [self.windows[transaction.payer]]
        if not self.sponsors.is_sponsored(header, transaction, self.roles.banned):
            return [Window(0, 0, 0)]
        player_window = self.sponsors.get_player_window(transaction.sponsor, transaction.sender)
        return [self.windows[transaction.sponsor], player_window]

    def charge_payer(self, header: Header, transaction: Transaction, receipt: Receipt) -> None:
        report, slot, sponsor = self.report, header.slot, transaction.sponsor
        available_us = min(
            window.get_available_us(slot) for window in self.list_windows(header, transaction)
        )
        is_over_allowance = transaction.max_cpu_us > available_us
        is_correct = is_over_allowance == (receipt.error_code == "allowance_exceeded")
        if is_over_allowance:
            is_correct = receipt.error_code in self.keys.list_unfunded_results(header, transaction)
        template = "error_code is {} with {} us available: {}"
        report.require(
            Promise.REFUSALS, is_correct, template, receipt.error_code, available_us, transaction
        )
        window = self.windows[transaction.payer]
        if sponsor:
            report.coverage[f"sponsored receipts: {receipt.outcome}"] += 1
            has_own_debt = self.unpaid_us[None, transaction.sender] > 0
            report.coverage["sponsored receipts of senders with unpaid_us"] += has_own_debt
        is_charged = receipt.outcome != "rejected"
        allows_overdraft = is_charged and header.protocol_version >= (5 if sponsor else 6)
        has_overdraft = allows_overdraft and receipt.resource_us > receipt.cpu_us
        template = "{}: has_overdraft"
        report.require_equal(
            Promise.SPONSORS, receipt.has_overdraft, has_overdraft, template, transaction.id
        )
        if is_charged:
            charged_us = receipt.charged_us
            window.charge_bill(slot, charged_us)
            if sponsor:
                self.sponsors.windows[sponsor, transaction.sender].charge_bill(slot, charged_us)
            key = get_debt_key(header, transaction)
            self.unpaid_us[key] = max(0, self.unpaid_us[key] + receipt.resource_us - charged_us)
            if header.protocol_version >= 6:
                self.unpaid_us[key] = 0
            if window.scaled_usage * WINDOW_SLOTS >= 2**64:
                report.coverage["charges beyond 64-bit window arithmetic"] += 1
        report.require_equal(
            Promise.SPONSORS if sponsor else Promise.EXACT_WINDOWS,
            receipt.scaled_usage,
            window.scaled_usage,
            "{}: scaled_usage",
            transaction.id,
        )

    def apply_system_action(self, header: Header, transaction: Transaction) -> None:
        reader = Reader(transaction.args)
        self.report.coverage[f"system actions: {transaction.action}"] += 1
        match transaction.action:
            case "create_account":
                name = reader.read_name()
                self.keys.set_authority(header, name, read_authority(reader))
                allowance_us, used_us = reader.read_integer(), reader.read_integer()
                self.windows[name] = Window(allowance_us, used_us * PRECISION, header.slot)
            case "set_allowance":
                name = reader.read_name()
                self.windows[name].allowance_us = reader.read_integer()
            case "set_keys":
                name = reader.read_name()
                self.keys.set_authority(header, name, read_authority(reader))
                if header.protocol_version >= 4 and name != transaction.sender:
                    self.sponsors.offers.pop(name, None)
            case "set_deploy_permission":
                name = reader.read_name()
                self.deployers.discard(name)
                if reader.read_integer(1):
                    self.deployers.add(name)
            case "set_role":
                self.roles.set_role(reader)
            case "set_banned" | "set_paused":
                self.roles.set_flag(transaction.action, reader)
            case "set_sponsorship":
                self.sponsors.set_sponsorship(transaction.sender, reader)
            case "add_key":
                self.keys.add_key(header, transaction.sender, reader)
            case "remove_key":
                self.keys.remove_key(header, transaction.sender, reader)
            case "deploy":
                delay_slots = self.epochs.current.parameters["deployment_delay_slots"]
                self.deployments.deploy_code(
                    header, transaction.sender, reader.read_bytes(), delay_slots
                )
            case "schedule_epoch" | "change_epoch":
                reader.read_fixed(32 if transaction.action == "change_epoch" else 0)  # base
                self.epochs.schedule_epoch(header, reader)
            case "set_draw_keys":
                self.epochs.record_dealing(reader)

    def apply_transfers(self, transaction: Transaction, receipt: Receipt) -> None:
        """Moves the coins of all calls or of none. Any other call must be a `roll`, which draws."""
        if receipt.error_code in (*RESOURCE_ERROR_CODES, "invalid_arguments"):
            return
        updates: dict[str, int] = {}
        expected: tuple[str | None, int | None] = (None, None)
        for index, call in enumerate(transaction.calls):
            if call.action == "transfer":
                error_code = self.move_coins(updates, transaction.sender, Reader(call.args))
            else:
                error_code = (
                    "draw_before_last_call" if index < len(transaction.leading_calls) else None
                )
            if error_code:
                expected = (error_code, index if transaction.leading_calls else None)
                break
        else:
            self.balances.update(updates)
        for name, value in zip(("error_code", "failed_call_index"), expected, strict=True):
            actual, template = getattr(receipt, name), "transfer {}: {}"
            self.report.require_equal(
                Promise.OVERFLOW, actual, value, template, transaction.id, name
            )

    def move_coins(self, updates: dict[str, int], sender: str, reader: Reader) -> str | None:
        """Adds one transfer to `updates`, and returns its error code."""
        recipient, amount = reader.read_name(), reader.read_integer()
        for name in (sender, recipient):
            updates.setdefault(name, self.balances.get(name, 0))
        if updates[sender] < amount:
            return "aborted"
        updates[sender] -= amount
        updates[recipient] += amount
        return "arithmetic_overflow" if updates[recipient] > MAX_BALANCE else None
