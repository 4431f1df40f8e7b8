"""The command line of the promise audit."""

import argparse
import json
import logging
import shutil
import signal
import sys
import tempfile
import threading
from pathlib import Path

from audit.checker.check import check_record
from audit.checker.formats import FormatError, read_block_file
from audit.local.archive_outage import (
    end_archive_outage,
    fall_behind_without_archive,
    start_outage_devnet,
)
from audit.local.devnet import Devnet, start_devnet
from audit.local.faults import ALL_FAULTS, FAULTS, inject_faults, upgrade_protocol
from audit.local.recovery import inject_archive_faults, resume_below_archive, start_archived_devnet
from audit.record import ABANDONED_BLOCKS_FILE, BLOCKS_FILE, FAULTS_FILE, REPORT_FILE, load_record
from audit.recorder.binary import AuditError, run_meterchain
from audit.recorder.probes import SENDER_COUNT
from audit.recorder.session import RecordingOptions, record_session

logger = logging.getLogger(__name__)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="scripts/audit", description="See docs/reference/guarantees.md."
    )
    commands = parser.add_subparsers(dest="command", required=True)
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--seed", type=int, default=0, help="selects the faults and the traffic")
    load.add_argument(
        "--rate", type=int, default=200, help="transactions per second of `bench`; 0 omits it"
    )

    local = argparse.ArgumentParser(add_help=False, parents=[load])
    local.add_argument("--accounts", type=int, default=1000)
    local.add_argument(
        "--output", type=Path, help="a new directory; by default only a failed run is kept"
    )

    run = commands.add_parser(
        "run", parents=[local], help="start a devnet, inject faults, record and check"
    )
    run.add_argument("--producers", type=int, default=4)
    run.add_argument("--followers", type=int, default=1)
    run.add_argument(
        "--gateways", type=int, default=0, help="they need protocol 5, so the chain starts on it"
    )
    run.add_argument("--rounds", type=int, default=1, help="how often each fault is injected")
    run.add_argument("--faults", nargs="+", choices=ALL_FAULTS, default=list(FAULTS))
    run.set_defaults(record_devnet=record_faults)

    recover = commands.add_parser(
        "recover", parents=[local], help="resume a devnet below its archive, record and check"
    )
    recover.add_argument(
        "--clock-step",
        action="store_true",
        help="step all clocks an hour ahead first, and let two nodes miss the recovery",
    )
    recover.set_defaults(record_devnet=record_recovery)

    outage = commands.add_parser(
        "outage", parents=[local], help="prune during an archive outage, record and check"
    )
    outage.set_defaults(record_devnet=record_archive_outage)

    record = commands.add_parser(
        "record", parents=[load], help="record a running devnet while you inject faults"
    )
    record.add_argument("--devnet", type=Path, required=True, help="the devnet's directory")
    record.add_argument("--output", type=Path, required=True, help="a new directory")
    record.add_argument("--duration", type=float, help="seconds; the default is until SIGTERM")

    check = commands.add_parser("check", help="check a record; needs no node and no binary")
    check.add_argument("directory", type=Path)
    check.add_argument(
        "--damaged-disks",
        nargs="+",
        default=[],
        metavar="NODE",
        help="nodes whose disks you wiped, rolled back or corrupted during `record`",
    )

    arguments = parser.parse_args()
    if arguments.command == "run" and arguments.producers < 4:
        parser.error("--producers must be at least 4")
    if arguments.command in ("run", "recover", "outage") and arguments.accounts < 2 * SENDER_COUNT:
        parser.error(f"--accounts must be at least {2 * SENDER_COUNT}")
    return arguments


def check_directory(directory: Path, damaged_nodes: list[str]) -> bool:
    blocks = read_block_file(directory / BLOCKS_FILE)
    abandoned_path = directory / ABANDONED_BLOCKS_FILE
    abandoned_blocks = read_block_file(abandoned_path) if abandoned_path.exists() else None
    report = check_record(load_record(directory), blocks, damaged_nodes, abandoned_blocks)
    (directory / REPORT_FILE).write_text(json.dumps(report.to_json(), indent=2))
    print(report.format_text())
    return report.has_passed()


def record_running_devnet(arguments: argparse.Namespace) -> None:
    arguments.output.mkdir(parents=True)
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    options = RecordingOptions(arguments.devnet, arguments.output, arguments.rate, arguments.seed)
    record_session(options, lambda: stop_event.wait(arguments.duration))


def record_faults(arguments: argparse.Namespace, options: RecordingOptions) -> None:
    has_upgrades = upgrade_protocol.__name__ in arguments.faults and not arguments.gateways
    start_devnet(
        options.devnet_directory,
        arguments.producers,
        arguments.followers,
        arguments.gateways,
        arguments.accounts,
        protocol_version=1 if has_upgrades else None,
    )
    devnet = Devnet(options.devnet_directory, options.output_directory / FAULTS_FILE)
    record_session(
        options, lambda: inject_faults(devnet, options.seed, arguments.faults, arguments.rounds)
    )


def record_recovery(arguments: argparse.Namespace, options: RecordingOptions) -> None:
    start_archived_devnet(options.devnet_directory, arguments.accounts)
    devnet = Devnet(options.devnet_directory, options.output_directory / FAULTS_FILE)
    abandoned_path = options.output_directory / ABANDONED_BLOCKS_FILE
    options.earlier_ids = resume_below_archive(devnet, abandoned_path, arguments.clock_step)
    record_session(options, lambda: inject_archive_faults(devnet, options.seed))


def record_archive_outage(arguments: argparse.Namespace, options: RecordingOptions) -> None:
    start_outage_devnet(options.devnet_directory, arguments.accounts)
    devnet = Devnet(options.devnet_directory, options.output_directory / FAULTS_FILE)
    fall_behind_without_archive(devnet)
    record_session(options, lambda: end_archive_outage(devnet, options.seed))


def run_local_audit(arguments: argparse.Namespace) -> bool:
    if arguments.output:
        arguments.output.mkdir(parents=True)
    directory = arguments.output or Path(tempfile.mkdtemp(prefix="meterchain-audit-"))
    logger.info("seed %d; the record and the node logs are in %s", arguments.seed, directory)
    devnet_directory = directory / "devnet"
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        options = RecordingOptions(devnet_directory, directory, arguments.rate, arguments.seed)
        arguments.record_devnet(arguments, options)
    finally:
        if (devnet_directory / "devnet.json").exists():
            run_meterchain("devnet", "down", "--dir", devnet_directory)
    has_passed = check_directory(directory, [])
    if has_passed and not arguments.output:
        shutil.rmtree(directory)
    return has_passed


def main() -> int:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    arguments = parse_arguments()
    try:
        if arguments.command == "record":
            record_running_devnet(arguments)
            return 0
        if arguments.command == "check":
            return 0 if check_directory(arguments.directory, arguments.damaged_disks) else 1
        return 0 if run_local_audit(arguments) else 1
    except (AuditError, FormatError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
