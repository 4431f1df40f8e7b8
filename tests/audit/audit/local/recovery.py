"""Recovers a devnet from a backup that is older than its archive (docs/operations/backup.md)."""

import json
import time
from pathlib import Path
from random import Random

from audit.checker.chain import MAX_LIFETIME_SLOTS
from audit.checker.formats import read_block_file
from audit.local.devnet import Devnet
from audit.local.faults import kill_all
from audit.recorder.binary import AuditError, run_meterchain
from audit.recorder.collection import download_blocks, wait_until
from audit.recorder.probes import SHORT_LIFETIME_SLOTS

# The archive gets three packs of 128 blocks, and the backup ends in the second.
ARCHIVED_PACK_COUNT = 3
BACKFILLED_BLOCK_COUNT = 400
BACKUP_HEIGHT = 180
WRITERS = ("p0", "p1")
CLOCK_STEP_MS = 3_600_000
# After a clock step, a writer and a follower miss the recovery.
FORGOTTEN_NODES = ["p1", "f1"]


def backfill_devnet(directory: Path, account_count: int, block_count: int) -> None:
    run_meterchain(
        "devnet",
        "backfill",
        f"--dir={directory}",
        "--producers=4",
        "--followers=2",
        f"--accounts={account_count}",
        f"--blocks={block_count}",
    )


def start_archived_devnet(directory: Path, account_count: int) -> None:
    """Starts four producers and two followers, and waits until the archive has their history."""
    backfill_devnet(directory, account_count, BACKFILLED_BLOCK_COUNT)
    archive_directory = directory.with_name("archive")
    archive_directory.mkdir()
    for config_path in directory.glob("nodes/*/config.toml"):
        settings = {
            "directory": str(archive_directory.resolve()),
            "read_only": config_path.parent.name not in WRITERS,
            "snapshot_interval_blocks": 100,
        }
        lines = "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
        config_path.write_text(f"{config_path.read_text()}\n[archive]\n{lines}")
    run_meterchain("devnet", "up", f"--dir={directory}", "--detach")
    if not wait_until(
        lambda: len(list(archive_directory.glob("*/blocks/*.pack"))) >= ARCHIVED_PACK_COUNT
    ):
        raise AuditError(f"{archive_directory} did not get {ARCHIVED_PACK_COUNT} packs")


def step_clocks(devnet: Devnet) -> None:
    """Gives the next blocks later slots than a chain that is resumed with correct clocks gets."""
    devnet.run_verb("skew", devnet.nodes.names, f"--offset-ms={CLOCK_STEP_MS}")
    min_slot = (time.time() * 1000 + CLOCK_STEP_MS) / 500

    def has_stepped(node: str) -> bool:
        status = devnet.nodes.fetch_status(node)
        return bool(status and status["final_slot"] >= min_slot)

    if not wait_until(lambda: all(map(has_stepped, devnet.nodes.names))):
        raise AuditError(f"block time did not reach slot {min_slot:.0f}")


def replace_forgotten_disks(devnet: Devnet) -> None:
    """Waits until the forgotten nodes have learned of the recovery, and then empties them."""

    def is_abandoned(node: str) -> bool:
        status = devnet.nodes.fetch_status(node)
        return bool(status and status["has_diverged"] and not status["ready"])

    if not wait_until(lambda: all(map(is_abandoned, FORGOTTEN_NODES))):
        raise AuditError(f"{FORGOTTEN_NODES} did not give up the abandoned branch")
    devnet.run_verb("kill", FORGOTTEN_NODES)
    for node in FORGOTTEN_NODES:
        devnet.wipe_disk(node)
    devnet.run_verb("start", FORGOTTEN_NODES)


def send_long_lived_transaction(devnet: Devnet) -> str:
    """Returns the signed line of a final transaction that is unexpired after the recovery."""
    status = json.loads(devnet.nodes.fetch_bytes(WRITERS[0], "/v1/status"))
    request = {
        "sender": "player0",
        "contract": "arcade",
        "action": "roll",
        "max_cpu_us": 5_000,
        "expiry_slot": status["final_slot"] + MAX_LIFETIME_SLOTS,
    }
    network = f"--devnet={devnet.directory}"
    line = run_meterchain("tx", "sign", network, stdin_text=json.dumps(request))
    run_meterchain("tx", "send", network, stdin_text=line)
    return line


def require_refusal(devnet: Devnet, lost_line: str) -> None:
    try:
        output = run_meterchain("tx", "send", f"--devnet={devnet.directory}", stdin_text=lost_line)
    except AuditError as error:
        output = str(error)
    if "wrong_incarnation" not in output:
        raise AuditError(f"expected wrong_incarnation for a lost transaction, got {output}")


def resume_below_archive(devnet: Devnet, abandoned_path: Path, has_clock_step: bool) -> list[str]:
    """Abandons the chain's end, saved in `abandoned_path`. Returns all transaction ids so far."""
    forgotten_nodes = FORGOTTEN_NODES if has_clock_step else []
    if has_clock_step:
        step_clocks(devnet)
    backup_path = devnet.directory.with_name("backup.blocks")
    devnet.run_command("blocks", "export", "--output", backup_path, "--to-height", BACKUP_HEIGHT)
    height = max(block.header.height for block in read_block_file(backup_path))
    lost_line = send_long_lived_transaction(devnet)
    download_blocks(devnet.nodes, WRITERS[0], abandoned_path, height + 1)
    devnet.run_verb("kill", devnet.nodes.names)
    if has_clock_step:
        devnet.run_verb("skew", devnet.nodes.names, "--offset-ms=0")
    for node in devnet.nodes.names:
        if node not in forgotten_nodes:
            devnet.wipe_disk(node)
    producers = [node for node in devnet.producers if node not in forgotten_nodes]
    for node in sorted(producers, key=lambda node: node not in WRITERS):
        devnet.run_offline_command(node, "blocks", "import", backup_path)
        devnet.run_offline_command(node, "chain", "resume", "--height", height)
    devnet.run_verb("start", devnet.nodes.names)
    if has_clock_step:
        replace_forgotten_disks(devnet)
    devnet.wait_for_recovery()
    require_refusal(devnet, lost_line)
    blocks = [*read_block_file(backup_path), *read_block_file(abandoned_path)]
    return [transaction.id for block in blocks for transaction, _ in block.entries]


def has_whole_history(devnet: Devnet, node: str) -> bool:
    try:
        devnet.nodes.fetch_bytes(node, "/v1/blocks/0/raw")
    except AuditError:
        return False
    return True


def inject_archive_faults(devnet: Devnet, seed: int) -> None:
    """Makes a follower depend on the archive for heights at which that has abandoned blocks."""
    follower, snapshot_path = devnet.followers[0], devnet.directory.with_name("backup.snapshot")
    time.sleep(SHORT_LIFETIME_SLOTS / 2)  # The first recorded transactions pass their expiry.
    devnet.run_command("snapshot", "export", "--output", snapshot_path)
    devnet.run_verb("kill", [follower])
    devnet.wipe_disk(follower)
    devnet.run_offline_command(follower, "snapshot", "import", snapshot_path)
    devnet.run_verb("start", [follower])
    devnet.wait_for_recovery()
    if not wait_until(lambda: has_whole_history(devnet, follower)):
        raise AuditError(f"{follower} does not serve the archive's blocks")
    kill_all(devnet, Random(seed))
    devnet.wait_for_recovery()
    devnet.check_logs()
