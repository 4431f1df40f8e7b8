"""Faults of the consensus files. They run only if `--faults` names them."""

from collections.abc import Callable
from pathlib import Path
from random import Random

from audit.local.devnet import Devnet
from audit.recorder.binary import AuditError
from audit.recorder.collection import wait_until

PAGE_BYTES = 4096
GATE_OPENED = "rejoin gate opened"
GATE_CLOSED = "too few reachable producers have an intact disk"
DISK_REJOINED = "caught up with a new or restored disk"


def find_journal_file(devnet: Devnet, node: str) -> Path:
    """Returns the last file of the journal of the node's highest epoch."""
    paths = (devnet.data_directories[node] / "consensus").glob("journal-*/0*")
    return max(paths, key=lambda path: (int(path.parent.name.partition("-")[2]), path.name))


def flip_bit(devnet: Devnet, node: str, path: Path, offset: int) -> None:
    devnet.log_fault(f"flip a bit of {path.name} at offset {offset} on", [node], damages_disk=True)
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def start_until_polled(devnet: Devnet, nodes: list[str], expected_text: str) -> None:
    """Starts `nodes`, and requires `expected_text` as the first verdict of each rejoin gate."""
    line_counts = {node: len(devnet.read_log(node)) for node in nodes}

    def find_verdict(node: str) -> str:
        lines = devnet.read_log(node)[line_counts[node] :]
        return next((line for line in lines if GATE_OPENED in line or GATE_CLOSED in line), "")

    devnet.run_verb("start", nodes)
    wait_until(lambda: all(map(find_verdict, nodes)))
    for node in nodes:
        if expected_text not in (verdict := find_verdict(node)):
            raise AuditError(f"{node} logged {verdict!r}, expected {expected_text!r}")


def kill_all_with_foreign_files(devnet: Devnet, random: Random) -> None:
    """A quorum with another program's file in its journals restarts first, with all its votes."""
    nodes = random.sample(devnet.producers, len(devnet.producers) - devnet.fault_bound)
    devnet.run_verb("kill", devnet.nodes.names)
    devnet.log_fault("add a foreign file to the journal of", nodes)
    # The last page can be rewritten, and a file is pruned once it is full.
    paths = [find_journal_file(devnet, node) for node in nodes]
    first_pages = {path: path.read_bytes()[:-PAGE_BYTES][: 2 * PAGE_BYTES] for path in paths}
    for path in paths:
        path.with_name(".nobackup").touch()
    start_until_polled(devnet, nodes, GATE_OPENED)
    for path, expected in first_pages.items():
        if path.exists() and not path.read_bytes().startswith(expected):
            raise AuditError(f"{path} has lost its votes")
    devnet.run_verb("start", [node for node in devnet.nodes.names if node not in nodes])


def halt_without_witnesses(
    devnet: Devnet, random: Random, damage_disks: Callable[[list[str]], None]
) -> None:
    """Restarts a quorum with only f intact disks. It must not vote until the other f return."""
    nodes, fault_bound = random.sample(devnet.producers, len(devnet.producers)), devnet.fault_bound
    devnet.run_verb("kill", nodes)
    damaged_nodes = nodes[2 * fault_bound :]
    damage_disks(damaged_nodes)
    line_counts = {node: len(devnet.read_log(node)) for node in damaged_nodes}
    start_until_polled(devnet, nodes[fault_bound:], GATE_CLOSED)
    devnet.run_verb("start", nodes[:fault_bound])

    # A node can be ready before it has stored its voting record, which the next fault needs.
    def has_rejoined(node: str) -> bool:
        return any(DISK_REJOINED in line for line in devnet.read_log(node)[line_counts[node] :])

    if not wait_until(lambda: all(map(has_rejoined, damaged_nodes))):
        raise AuditError(f"not all of {damaged_nodes} logged {DISK_REJOINED!r}")


def corrupt_journals(devnet: Devnet, random: Random) -> None:
    def damage_disks(nodes: list[str]) -> None:
        for node in nodes:
            path = find_journal_file(devnet, node)
            flip_bit(devnet, node, path, random.choice([0, PAGE_BYTES]))

    halt_without_witnesses(devnet, random, damage_disks)


def corrupt_voting_records(devnet: Devnet, random: Random) -> None:
    def damage_disks(nodes: list[str]) -> None:
        for node in nodes:
            devnet.wipe_disk(node)
        start_until_polled(devnet, nodes, GATE_CLOSED)
        devnet.run_verb("kill", nodes)
        for node in nodes:
            path = devnet.data_directories[node] / "consensus" / "gate" / b"left".hex()
            flip_bit(devnet, node, path, 0)

    halt_without_witnesses(devnet, random, damage_disks)


CONSENSUS_FILE_FAULTS = (kill_all_with_foreign_files, corrupt_journals, corrupt_voting_records)
