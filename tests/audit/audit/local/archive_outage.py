"""Makes nodes prune and fall behind while their archive is unavailable."""

import json
import re
import time
from pathlib import Path
from random import Random

from audit.local.devnet import Devnet
from audit.local.faults import kill_all
from audit.local.recovery import backfill_devnet, has_whole_history
from audit.recorder.binary import AuditError, run_meterchain
from audit.recorder.collection import wait_until

# Below the default `storage.snapshot_sync_min_height`, so that the followers get every block.
BACKFILLED_BLOCK_COUNT = 1100
WRITER_HEIGHT = 150
# A node prunes after each checkpoint, and those are up to 14 s apart.
PRUNING_SECONDS = 20
PRUNING_SETTING = "retention_bytes = 100000"
COMPLETE_PRODUCER, PRUNING_PRODUCERS = "p0", ["p1", "p2", "p3"]
WRITER, READER = "f0", "f1"


def edit_config(devnet: Devnet, node: str, pattern: str, replacement: str) -> None:
    path = devnet.get_node_file(node, "config.toml")
    path.write_text(re.sub(pattern, lambda _: replacement, path.read_text(), count=1))


def require_status(devnet: Devnet, nodes: list[str], field: str, minimum: int) -> None:
    def has_reached(node: str) -> bool:
        status = devnet.nodes.fetch_status(node)
        return bool(status and status[field] >= minimum)

    if not wait_until(lambda: all(map(has_reached, nodes))):
        raise AuditError(f"{field} of {nodes} did not reach {minimum}")


def require_first_height_zero(devnet: Devnet, node: str) -> None:
    if first_height := devnet.nodes.fetch_json(node, "/v1/status")["first_height"]:
        raise AuditError(f"{node} deleted the unarchived blocks below {first_height}")


def require_first_blocks(devnet: Devnet) -> None:
    """The writer gives no block before it is ready, for which it needs those of the reader."""
    for node in (READER, WRITER):
        require_first_height_zero(devnet, node)
        require_status(devnet, [node], "ready", True)
        require_first_height_zero(devnet, node)
        devnet.nodes.fetch_bytes(node, "/v1/blocks/1/raw")


def start_outage_devnet(directory: Path, account_count: int) -> None:
    backfill_devnet(directory, account_count, BACKFILLED_BLOCK_COUNT)
    run_meterchain("devnet", "up", f"--dir={directory}", "--detach")


def fall_behind_without_archive(devnet: Devnet) -> None:
    """Pauses a writer that started empty until every running peer has pruned its next block."""
    archive_directory = devnet.directory.with_name("archive").resolve()
    first_path = devnet.directory.with_name("first.blocks")
    devnet.run_command("blocks", "export", "--output", first_path, "--to-height", WRITER_HEIGHT)
    devnet.run_verb("kill", devnet.nodes.names)

    # The writer gets its first blocks from a producer that is restored to that height.
    for node in (COMPLETE_PRODUCER, WRITER):
        devnet.log_fault("move the data directory of", [node], damages_disk=True)
        devnet.data_directories[node].rename(devnet.get_node_file(node, "backup"))
    devnet.run_offline_command(COMPLETE_PRODUCER, "blocks", "import", first_path)
    for node in (WRITER, READER):
        section = f"\n[archive]\ndirectory = {json.dumps(str(archive_directory))}\n"
        edit_config(devnet, node, r"\Z", f"{section}read_only = {json.dumps(node == READER)}\n")
    devnet.run_verb("start", [COMPLETE_PRODUCER, WRITER])
    require_status(devnet, [WRITER], "final_height", WRITER_HEIGHT)
    devnet.run_verb("pause", [WRITER])
    devnet.run_verb("kill", [COMPLETE_PRODUCER])
    devnet.wipe_disk(COMPLETE_PRODUCER)
    devnet.get_node_file(COMPLETE_PRODUCER, "backup").rename(
        devnet.data_directories[COMPLETE_PRODUCER]
    )

    for node in (*PRUNING_PRODUCERS, READER):
        edit_config(devnet, node, r"\[storage\]", f"[storage]\n{PRUNING_SETTING}")
    devnet.run_verb("start", PRUNING_PRODUCERS)
    require_status(devnet, PRUNING_PRODUCERS, "first_height", 2 * WRITER_HEIGHT)
    devnet.run_verb("resume", [WRITER])
    time.sleep(PRUNING_SECONDS)
    devnet.run_verb("start", [READER])
    require_status(devnet, [READER], "ready", True)
    time.sleep(PRUNING_SECONDS)
    require_first_blocks(devnet)
    devnet.run_verb("start", [COMPLETE_PRODUCER])

    # The checker expects every block from each producer.
    for node in PRUNING_PRODUCERS:
        devnet.wait_for_recovery()
        devnet.run_verb("kill", [node])
        devnet.wipe_disk(node)
        edit_config(devnet, node, PRUNING_SETTING, "")
        devnet.run_verb("start", [node])


def end_archive_outage(devnet: Devnet, seed: int) -> None:
    """Every node crashes while the writer uploads its backlog."""
    archive_directory = devnet.directory.with_name("archive")
    archive_directory.mkdir()
    if not wait_until(lambda: any(archive_directory.glob("*/blocks/*.pack"))):
        raise AuditError(f"{archive_directory} got no pack")
    kill_all(devnet, Random(seed))
    devnet.wait_for_recovery()
    if not wait_until(lambda: all(has_whole_history(devnet, node) for node in (WRITER, READER))):
        raise AuditError(f"{WRITER} and {READER} do not both serve the first blocks")
    devnet.check_logs()
