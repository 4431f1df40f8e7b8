"""Checks one receipt's recorded times, CPU readings, bill and draws."""

from audit.checker.formats import Header, Receipt, Transaction, hash_bytes
from audit.checker.report import Promise, Report
from audit.checker.window import divide_rounding_up

SLOT_US = 500_000


def derive_draw(seed: bytes, transaction_id: str, draw_index: int, length: int) -> bytes:
    prefix = b"meterchain/draw/v1" + seed + bytes.fromhex(transaction_id)
    prefix += draw_index.to_bytes(4, "little")
    indexes = range(divide_rounding_up(length, 32))
    return b"".join(hash_bytes(prefix, index.to_bytes(4, "little")) for index in indexes)[:length]


def check_inputs(report: Report, header: Header, transaction_id: str, receipt: Receipt) -> None:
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

    for index, draw in enumerate(receipt.draws):
        expected = derive_draw(header.seed, transaction_id, index, len(draw))
        report.require_equal(Promise.DRAWS, draw, expected, "{}: draw {}", transaction_id, index)


def check_bill(
    report: Report, parameters: dict[str, int], transaction: Transaction, receipt: Receipt
) -> None:
    floor_us = max(1, receipt.fuel // parameters["max_fuel_per_us"])
    ceiling_us = max(1, divide_rounding_up(receipt.fuel, parameters["min_fuel_per_us"]))
    if receipt.error_code == "allowance_exceeded":
        is_valid = receipt.cpu_us == 0
    elif receipt.error_code == "cpu_exceeded":
        is_valid = receipt.cpu_us == transaction.max_cpu_us < ceiling_us
    else:
        is_valid = floor_us <= receipt.cpu_us <= min(ceiling_us, transaction.max_cpu_us)
    template = "invalid bill for the band of {} to {} us: {}, {}"
    report.require(
        Promise.BOUNDED_BILLS, is_valid, template, floor_us, ceiling_us, transaction, receipt
    )
