"""Runs all checks in one pass over the final chain."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from audit.checker.chain import ChainModel
from audit.checker.dump import check_state_dump
from audit.checker.end_state import check_end_state, check_stream
from audit.checker.formats import Block
from audit.checker.reads import check_reads
from audit.checker.recovery import check_abandoned_branch
from audit.checker.report import Promise, Report
from audit.checker.responses import get_head_height
from audit.checker.row_feeds import RowFeedChecker
from audit.checker.selections import SelectionChecker
from audit.checker.staleness import check_staleness
from audit.checker.timeline import (
    HeightBounds,
    build_timelines,
    check_freshness,
    check_local_durability,
)
from audit.checker.transactions import TransactionChecker
from audit.record import Exchange, Kind, Record


def check_record(
    record: Record,
    blocks: Iterable[Block],
    damaged_nodes: Collection[str] = (),
    abandoned_blocks: Iterable[Block] | None = None,
) -> Report:
    """`damaged_nodes` lost disk contents at times that `record.faults` does not give.

    `abandoned_blocks` were lost in a recovery, after which every node has the archive.
    """
    report = Report()
    model = ChainModel(report, record.genesis)
    timelines = build_timelines(record.exchanges)
    bounds = HeightBounds(timelines, model.epochs)
    transaction_checker = TransactionChecker(model, record.exchanges, bounds)
    selection_checker = SelectionChecker(model, record.exchanges, abandoned_blocks is not None)
    row_checker = RowFeedChecker(model, record.exchanges)
    reads_by_height = defaultdict(list)
    for exchange in record.exchanges:
        if (height := get_head_height(exchange)) is not None:
            reads_by_height[height].append(exchange)

    for block in blocks:
        model.apply_block(block)
        transaction_checker.check_receipts(block)
        selection_checker.apply_block(block)
        row_checker.apply_block(block.header.height)
        reads = reads_by_height.pop(block.header.height, [])
        check_reads(model, reads)
        selection_checker.check_histories(reads)
        if block.header.height == record.state_dump["height"]:
            check_state_dump(model, record.state_dump)

    for height, reads in reads_by_height.items():
        template = "{} answered from height {}, which the final chain lacks"
        report.require(Promise.DURABILITY, False, template, reads[0].node, height)
    has_dump_height = record.state_dump["height"] < len(model.headers)
    report.require(Promise.DURABILITY, has_dump_height, "the final chain lacks the dump's height")
    model.tickets.check_end(len(model.headers) - 1)
    transaction_checker.check_statuses()
    selection_checker.check_feeds()
    row_checker.check_connections()
    check_abandoned_branch(model, abandoned_blocks or (), record.exchanges)
    check_freshness(report, bounds)
    check_staleness(report, record.exchanges)
    check_local_durability(report, record, timelines, damaged_nodes)
    check_end_state(model, record.end_state)

    all_damaged_nodes = set(damaged_nodes).union(
        *(fault.nodes for fault in record.faults if fault.damages_disk)
    )
    for exchange in record.exchanges:
        check_http_status(report, exchange, all_damaged_nodes)
        if exchange.kind == Kind.STREAM and exchange.http_status == 200:
            check_stream(model, exchange)
    return report


def check_http_status(report: Report, exchange: Exchange, damaged_nodes: set[str]) -> None:
    """The recorder asks only about what exists, so an error such as 404 is a wrong answer."""
    status = exchange.http_status
    report.coverage[f"responses: {status or exchange.transport_error}"] += 1
    is_expected = status in (None, 200, 503) or (
        status in (410, 500) and exchange.node in damaged_nodes
    )
    report.require(Promise.AGREEMENT, is_expected, "unexpected HTTP status: {}", exchange)
