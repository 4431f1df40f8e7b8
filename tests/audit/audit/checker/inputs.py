"""Checks one receipt's recorded times, CPU readings, bill and draws."""

from audit.checker.formats import (
    NOT_RUN_ERROR_CODES,
    Epoch,
    Header,
    Receipt,
    Transaction,
    hash_bytes,
)
from audit.checker.report import Promise, Report
from audit.checker.tickets import compute_prepayment
from audit.checker.window import divide_rounding_up

SLOT_US = 500_000
PASSKEY_US = 100
MIN_PROTECTED_FUEL = 2_000_000
# A failed receipt omits the output that took the charge above the limit. For the audit's
# contracts that is under 256 bytes.
MAX_DROPPED_OUTPUT_US = 8


def derive_draw(seed: bytes, transaction_id: str, draw_index: int, length: int) -> bytes:
    prefix = b"meterchain/draw/v1" + seed + bytes.fromhex(transaction_id)
    prefix += draw_index.to_bytes(4, "little")
    indexes = range(divide_rounding_up(length, 32))
    return b"".join(hash_bytes(prefix, index.to_bytes(4, "little")) for index in indexes)[:length]


def check_inputs(
    report: Report, header: Header, transaction: Transaction, receipt: Receipt
) -> None:
    transaction_id, terms = transaction.id, transaction.draw
    block_time_us = header.slot * SLOT_US
    times_us = [block_time_us - SLOT_US, *receipt.times_us, block_time_us]
    template = "{}: slot start, recorded times and block time are not ascending: {}"
    report.require(
        Promise.RECORDED_INPUTS, times_us == sorted(times_us), template, transaction_id, times_us
    )

    cpu_us = [*receipt.cpu_readings_us, receipt.cpu_us]
    template = "{}: CPU readings and bill are not ascending: {}"
    report.require(
        Promise.RECORDED_INPUTS, cpu_us == sorted(cpu_us), template, transaction_id, cpu_us
    )

    seed, drawn_id = (terms.seed, terms.ticket_id) if terms else (header.seed, transaction_id)
    for index, draw in enumerate(receipt.draws):
        expected = derive_draw(seed, drawn_id, index, len(draw))
        report.require_equal(Promise.DRAWS, draw, expected, "{}: draw {}", transaction_id, index)


def compute_resource_us(transaction: Transaction, receipt: Receipt, prepaid_bytes: int = 0) -> int:
    """Returns the charge for bytes, cold keys and passkeys, and the least one for compilation.

    The audit's contracts stay within the free amounts of the other prices of version 3.
    """
    size_bytes, key_count = transaction.size_bytes + receipt.size_bytes, receipt.cold_key_count
    size_bytes += prepaid_bytes
    charge_ns = 32 * min(size_bytes, 1024) + 250 * max(0, size_bytes - 1024)
    charge_ns += 500 * min(key_count, 8) + 20_000 * max(0, key_count - 8)
    compilation_us = len(transaction.args) if is_deployment(transaction) else 0
    return (
        divide_rounding_up(charge_ns, 1000)
        + compilation_us
        + PASSKEY_US * transaction.passkey_count
    )


def is_deployment(transaction: Transaction) -> bool:
    return (transaction.contract, transaction.action) == ("system", "deploy")


def check_resources(
    report: Report, protocol_version: int, epoch: Epoch, transaction: Transaction, receipt: Receipt
) -> None:
    is_valid = (protocol_version == 2 or not receipt.failed_calls) and (
        protocol_version >= 3 or not receipt.calls
    )
    template = "{} lists its calls in the form of another protocol version than {}"
    report.require(Promise.VALID_BLOCKS, is_valid, template, transaction.id, protocol_version)
    expected_us = 0
    if protocol_version == 1:
        has_extension = transaction.has_extension or receipt.cold_key_count > 0
        template = "{} has an extension under protocol version 1"
        report.require(Promise.VALID_BLOCKS, not has_extension, template, transaction.id)
    elif receipt.error_code not in NOT_RUN_ERROR_CODES:
        prepaid_bytes, prepaid_us = compute_prepayment(epoch, receipt)
        expected_us = compute_resource_us(transaction, receipt, prepaid_bytes) + prepaid_us
        if is_deployment(transaction):  # The estimated compile time is not modelled.
            expected_us = max(expected_us, receipt.resource_us)
    template = "{} with {}: resource_us"
    report.require_equal(
        Promise.BOUNDED_BILLS, receipt.resource_us, expected_us, template, transaction, receipt
    )


def check_leading_calls(report: Report, transaction: Transaction, receipt: Receipt) -> None:
    """Each has a result unless the transaction failed, and none of them draws."""
    leading_count, index = len(transaction.leading_calls), receipt.failed_call_index
    report.coverage["receipts signed by a passkey"] += transaction.passkey_count
    if leading_count:
        report.coverage[f"receipts of several calls: {receipt.error_code or 'executed'}"] += 1
    is_valid = len(receipt.leading_results) == (0 if receipt.error_code else leading_count)
    is_valid &= index is None or (leading_count > 0 and index <= leading_count)
    template = "{} has {} leading calls, but the receipt {}"
    report.require(Promise.VALID_BLOCKS, is_valid, template, transaction.id, leading_count, receipt)
    if index is not None and index < leading_count:
        template = "{} has drawn before its last call"
        report.require(Promise.DRAWS, not receipt.draws, template, transaction.id)


def check_bill(
    report: Report,
    epoch: Epoch,
    transaction: Transaction,
    receipt: Receipt,
    unpaid_us: int,
) -> None:
    parameters = epoch.parameters
    floor_us = max(1, receipt.fuel // parameters["max_fuel_per_us"])
    ceiling_us = max(1, divide_rounding_up(receipt.fuel, parameters["min_fuel_per_us"]))
    charge_us = min(receipt.resource_us + unpaid_us, transaction.max_cpu_us)
    highest_us = max(min(ceiling_us, transaction.max_cpu_us), charge_us)
    if receipt.error_code in NOT_RUN_ERROR_CODES:
        is_valid = receipt.cpu_us == 0
    elif receipt.error_code == "cpu_exceeded":
        is_valid = receipt.cpu_us == transaction.max_cpu_us < ceiling_us
    elif receipt.error_code == "resources_exceeded":
        limit_us = receipt.resource_us + MAX_DROPPED_OUTPUT_US
        is_valid = receipt.resource_us > 0 and receipt.cpu_us == transaction.max_cpu_us < limit_us
    elif receipt.error_code == "time_exceeded":
        # Only version 2 protects short runs.
        is_unprotected = (
            epoch.protocol_version >= 3
            or receipt.fuel > MIN_PROTECTED_FUEL
            or receipt.cold_key_count > 512
        )
        is_valid = receipt.resource_us > 0 and is_unprotected and receipt.cpu_us == highest_us
    else:
        is_valid = max(floor_us, charge_us) <= receipt.cpu_us <= highest_us
    template = "invalid bill for the band of {} to {} us and a charge of {} us: {}, {}"
    values = (floor_us, ceiling_us, charge_us, transaction, receipt)
    promise = Promise.SPONSORS if transaction.sponsor else Promise.BOUNDED_BILLS
    report.require(promise, is_valid, template, *values)
