"""Downloads the final chain, a state dump and every node's headers after the load has ended."""

import json
import time
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path

from audit.record import BLOCKS_FILE, BLOCKS_FILE_HEADER, END_STATE_FILE, STATE_FILE, EndState, Json
from audit.recorder.binary import AuditError, run_meterchain
from audit.recorder.client import Nodes

RECOVERY_TIMEOUT_SECONDS = 120


def wait_until(condition: Callable[[], bool], timeout: float = RECOVERY_TIMEOUT_SECONDS) -> bool:
    """Returns whether `condition` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def have_all_reached(nodes: Nodes, height: int) -> bool:
    statuses = map(nodes.fetch_status, nodes.names)
    return all(
        status and status["ready"] and status["final_height"] >= height for status in statuses
    )


def are_all_idle(nodes: Nodes) -> bool:
    statuses = map(nodes.fetch_status, nodes.names)
    return all(status and status["pending_count"] == 0 for status in statuses)


def fetch_headers(nodes: Nodes, node: str, last_height: int) -> list[Json]:
    headers = []
    first_height = nodes.fetch_json(node, "/v1/blocks?limit=1")["first_height"]
    while first_height <= last_height:
        limit = min(1000, last_height + 1 - first_height)
        page = nodes.fetch_json(node, f"/v1/blocks?from_height={first_height}&limit={limit}")
        if not page["blocks"]:
            break
        headers += page["blocks"]
        first_height += len(page["blocks"])
    return headers


def download_blocks(nodes: Nodes, node: str, path: Path, first_height: int = 0) -> None:
    last_height = nodes.fetch_json(node, "/v1/blocks?limit=1")["final_height"]
    with path.open("wb") as file:
        file.write(BLOCKS_FILE_HEADER)
        for height in range(first_height, last_height + 1):
            block = nodes.fetch_bytes(node, f"/v1/blocks/{height}/raw")
            file.write(len(block).to_bytes(8, "little") + block)
        file.write(bytes(8))


def collect_end_state(
    nodes: Nodes,
    devnet_directory: Path,
    output_directory: Path,
    bench_report: Json,
    failures: list[str],
) -> None:
    end_state = EndState(nodes.fetch_statuses(), {}, bench_report, {}, failures)
    heights = {
        node: status["final_height"] for node, status in end_state.statuses.items() if status
    }
    if not heights:
        raise AuditError(f"no node answers; earlier failures: {failures}")
    for node, height in heights.items():
        try:
            end_state.headers[node] = fetch_headers(nodes, node, height)
        except AuditError as error:
            end_state.headers[node] = []
            failures.append(str(error))
    sources = [node for node in heights if node in nodes.storing_names]
    source = max(sources, key=lambda node: len(end_state.headers[node]))
    dump = run_meterchain("state", "dump", "--url", nodes.urls[source], "--json")
    (output_directory / STATE_FILE).write_text(dump)
    try:
        end_state.verify_report = json.loads(
            run_meterchain("verify", "--devnet", devnet_directory, "--json")
        )
    except AuditError as error:
        failures.append(str(error))
    wait_until(
        lambda: nodes.fetch_json(source, "/v1/status")["final_height"] >= max(heights.values())
    )
    download_blocks(nodes, source, output_directory / BLOCKS_FILE)
    (output_directory / END_STATE_FILE).write_text(json.dumps(asdict(end_state)))
