"""One recording: background load and recorded clients during the faults, then the collection."""

import json
import logging
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from audit.record import EXCHANGES_FILE, GENESIS_FILE, Json
from audit.recorder.accounts import create_probe_accounts
from audit.recorder.binary import AuditError, Signer, build_command
from audit.recorder.client import Nodes, RecordingClient
from audit.recorder.collection import are_all_idle, collect_end_state, have_all_reached, wait_until
from audit.recorder.game_probes import GameProbes
from audit.recorder.history_probes import HistoryProbes
from audit.recorder.lottery_probes import LotteryProbes, create_lottery_account
from audit.recorder.mutable_accounts import MutableAccounts
from audit.recorder.passkey_probes import PasskeyAccounts, PasskeyProbes
from audit.recorder.prize_game import PrizeGame
from audit.recorder.probes import LONG_LIFETIME_SLOTS, SHORT_LIFETIME_SLOTS, Probes
from audit.recorder.row_watchers import ROW_QUERIES, RowWatcher
from audit.recorder.sockets import SocketProbes, Subscriber, list_feed_filters
from audit.recorder.timer_probes import TimerProbes, create_timer_accounts

MAX_THREAD_COUNT = 4096
MAX_LOAD_SECONDS = 7200

logger = logging.getLogger(__name__)


@dataclass
class RecordingOptions:
    devnet_directory: Path
    output_directory: Path
    rate: int
    seed: int
    earlier_ids: list[str] = field(default_factory=list)


class BackgroundLoad:
    """A `meterchain bench` process that runs until `finish_load`."""

    def __init__(self, options: RecordingOptions) -> None:
        command = build_command(
            "bench",
            f"--devnet={options.devnet_directory}",
            f"--rate={options.rate}",
            f"--seed={options.seed}",
            f"--duration={MAX_LOAD_SECONDS}",
            f"--lifetime={LONG_LIFETIME_SLOTS // 2}",
            "--json",
        )
        with (options.output_directory / "bench.log").open("w") as log:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)

    def finish_load(self) -> Json:
        """Ends the schedule, waits for the outstanding transactions and returns the report."""
        self.process.send_signal(signal.SIGINT)
        output, _ = self.process.communicate()
        if not output:
            raise AuditError(f"bench exited with code {self.process.returncode}; see bench.log")
        return json.loads(output)

    def close(self) -> None:
        self.process.kill()
        self.process.wait()


def record_session(options: RecordingOptions, inject_faults: Callable[[], object]) -> None:
    """Records until `inject_faults` returns. An AuditError from it is recorded as a failure."""
    devnet_directory, output_directory = options.devnet_directory, options.output_directory
    shutil.copy(devnet_directory / GENESIS_FILE, output_directory)
    nodes = Nodes(devnet_directory)
    require_progress(nodes)
    first_height = nodes.fetch_highest_height()
    prefix = f"audit{first_height}"
    accounts = create_probe_accounts(
        devnet_directory, output_directory / "probe-accounts.csv", prefix
    )

    failures: list[str] = []
    with ExitStack() as stack:
        mutable_accounts = MutableAccounts(devnet_directory, output_directory, prefix)
        stack.callback(mutable_accounts.close)
        game = PrizeGame(devnet_directory, output_directory, prefix)
        timers = create_timer_accounts(devnet_directory, output_directory, prefix)
        lottery = create_lottery_account(devnet_directory, output_directory, prefix)
        passkey_accounts = PasskeyAccounts(devnet_directory, output_directory, prefix)
        require_progress(nodes)
        output = stack.enter_context((output_directory / EXCHANGES_FILE).open("w"))
        signer = stack.enter_context(closing(Signer(devnet_directory)))
        load = stack.enter_context(closing(BackgroundLoad(options))) if options.rate else None
        executor = stack.enter_context(ThreadPoolExecutor(MAX_THREAD_COUNT))
        probes = Probes(RecordingClient(nodes, output), signer, accounts, mutable_accounts)
        stop_polling = threading.Event()
        stack.callback(stop_polling.set)
        stack.callback(probes.stop_event.set)
        pollers = [executor.submit(probes.poll_status, node, stop_polling) for node in nodes.names]
        scenarios_by_client = (
            16 * [probes.list_scenarios()]
            + 6 * [GameProbes(probes, game).list_scenarios()]
            + 2 * [PasskeyProbes(GameProbes(probes, game), passkey_accounts).list_scenarios()]
            + 3 * [SocketProbes(probes).list_scenarios()]
            + [LotteryProbes(GameProbes(probes, game), lottery).list_scenarios()]
            + 2 * [HistoryProbes(probes, options.earlier_ids).list_scenarios()]
            + 2 * [TimerProbes(GameProbes(probes, game), timers).list_scenarios()]
        )
        clients = [
            executor.submit(probes.run_scenarios, scenarios, Random(f"{options.seed}/{index}"))
            for index, scenarios in enumerate(scenarios_by_client)
        ]
        subscribers = [
            Subscriber(probes, feed_filter, first_height) for feed_filter in list_feed_filters(game)
        ]
        pollers += [
            executor.submit(
                subscriber.follow_feed, Random(f"{options.seed}/f{index}"), stop_polling
            )
            for index, subscriber in enumerate(subscribers)
        ]
        pollers += [
            executor.submit(
                RowWatcher(probes, query).follow_rows,
                Random(f"{options.seed}/r{index}"),
                stop_polling,
            )
            # Two watchers of one query sometimes share a node's feed.
            for index, query in enumerate(2 * ROW_QUERIES)
        ]
        require_progress(nodes)
        logger.info("recording")
        try:
            inject_faults()
            require_progress(nodes)
        except AuditError as error:
            logger.error("%s", error)
            failures.append(str(error))

        logger.info("ending the load")
        probes.stop_event.set()
        bench_report = load.finish_load() if load else None
        for client in clients:
            client.result()
        # A transaction whose key was revoked leaves `pending_count`, but only its expiry ends it.
        expiry_slot = int(time.time() * 2) + SHORT_LIFETIME_SLOTS
        wait_until(lambda: has_passed_slot(nodes, expiry_slot))
        if wait_until(lambda: are_all_idle(nodes)):
            # On the idle chain, this gives a block that holds only a rejection.
            probes.submit_overflow(Random(options.seed))
            wait_until(lambda: are_all_idle(nodes))
        last_height = nodes.fetch_highest_height()
        wait_until(lambda: all(subscriber.next_height > last_height for subscriber in subscribers))
        stop_polling.set()
        for poller in pollers:
            poller.result()
    logger.info("collecting the final chain")
    collect_end_state(nodes, devnet_directory, output_directory, bench_report, failures)


def has_passed_slot(nodes: Nodes, slot: int) -> bool:
    return all(status["final_slot"] > slot for status in nodes.fetch_statuses().values() if status)


def require_progress(nodes: Nodes, on_poll: Callable[[], None] = lambda: None) -> None:
    """Waits until every node is ready and has four blocks more than any node has now."""
    height = nodes.fetch_highest_height() + 4

    def has_progressed() -> bool:
        on_poll()
        return have_all_reached(nodes, height)

    if not wait_until(has_progressed):
        states = {
            node: status and (status["ready"], status["final_height"])
            for node, status in nodes.fetch_statuses().items()
        }
        raise AuditError(
            f"not every node became ready at height {height}; (ready, height): {states}"
        )
