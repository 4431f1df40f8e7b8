"""Controls a local devnet through `meterchain devnet`, and logs each fault to the record."""

import json
import logging
import shutil
import time
from dataclasses import asdict
from pathlib import Path

from audit.record import FaultEvent, Json, read_json
from audit.recorder.accounts import BOUNDARY_VALUES_US
from audit.recorder.binary import AuditError, run_meterchain
from audit.recorder.client import Nodes
from audit.recorder.session import require_progress

FORBIDDEN_LOG_TEXTS = ("panicked", "invalid block", "conflicting votes")

logger = logging.getLogger(__name__)


def start_devnet(
    directory: Path,
    producer_count: int,
    follower_count: int,
    gateway_count: int,
    account_count: int,
    protocol_version: int | None,
) -> None:
    """Every player starts with a usage at or near an integer limit.

    The standbys are as many as must retire for f lost disks to complete a quorum of the old set.
    """
    usages_us = BOUNDARY_VALUES_US[:-1]
    rows = (
        f"player{index},{2**64 - 1},{10**12},{usages_us[index % len(usages_us)]}\n"
        for index in range(account_count)
    )
    accounts_path = directory.with_name("players.csv")
    accounts_path.write_text("name,allowance_us,balance,used_us\n" + "".join(rows))
    run_meterchain(
        "devnet",
        "up",
        f"--dir={directory}",
        f"--producers={producer_count}",
        f"--followers={follower_count}",
        f"--gateways={gateway_count}",
        f"--accounts-file={accounts_path}",
        f"--standbys={producer_count - 2 * ((producer_count - 1) // 3)}",
        *([f"--protocol-version={protocol_version}"] if protocol_version else []),
        "--detach",
    )
    # After losing its disk, every second follower installs a snapshot instead of replaying.
    for index in range(1, follower_count, 2):
        config_path = directory / "nodes" / f"f{index}" / "config.toml"
        section = "[storage]\nsnapshot_sync_min_height = 10"
        config_path.write_text(config_path.read_text().replace("[storage]", section))


class Devnet:
    def __init__(self, directory: Path, faults_path: Path) -> None:
        self.directory = directory
        self.faults_path = faults_path
        self.nodes = Nodes(directory)
        self.data_directories = {
            node["name"]: Path(node["data_directory"])
            for node in read_json(directory / "devnet.json")["nodes"]
        }
        self.corrupted_nodes: set[str] = set()
        self.producers = self.fetch_producers()
        self.genesis_producers = self.producers
        self.standbys = [name for name in self.nodes.names if name.startswith("s")]

    @property
    def followers(self) -> list[str]:
        """The nodes outside the current producer set, which include standbys and gateways."""
        return [name for name in self.nodes.names if name not in self.producers]

    @property
    def fault_bound(self) -> int:
        return (len(self.producers) - 1) // 3

    def fetch_chain(self) -> Json:
        return self.nodes.fetch_json(self.nodes.names[0], "/v1/chain")

    def fetch_producers(self) -> list[str]:
        """Returns the current producers in the order in which they lead."""
        return [producer["name"] for producer in self.fetch_chain()["producers"]]

    def get_node_file(self, node: str, name: str) -> Path:
        return self.directory / "nodes" / node / name

    def run_command(self, *arguments: object) -> None:
        """Runs a client command against the devnet."""
        self.log_fault(" ".join(map(str, arguments)), [])
        run_meterchain(*arguments, "--devnet", self.directory)

    def run_offline_command(self, node: str, *arguments: object) -> None:
        """Runs a command on the data directory of a stopped node."""
        self.log_fault(" ".join(map(str, arguments)), [node])
        run_meterchain(*arguments, "--config", self.get_node_file(node, "config.toml"))

    def set_producers(self, producers: list[str]) -> None:
        """Adds and then removes producers, with one epoch for each."""
        changes = [("--remove-producer", name) for name in self.producers if name not in producers]
        for name in set(producers).difference(self.producers):
            record_path = self.get_node_file(name, "producer.json")
            key_path = self.get_node_file(name, "producer.key")
            record_path.write_text(run_meterchain("key", "show", key_path, "--producer", name))
            changes.append(("--add-producer", str(record_path)))
        for change in sorted(changes):
            self.run_command("epoch", "schedule", *change)
            self.wait_for_recovery()
        self.producers = self.fetch_producers()
        if sorted(self.producers) != sorted(producers):
            raise AuditError(f"the producers are {self.producers}, expected {producers}")

    def log_fault(self, action: str, nodes: list[str], damages_disk: bool = False) -> None:
        logger.info("  %s %s", action, " ".join(nodes))
        event = FaultEvent(time.monotonic(), action, nodes, damages_disk)
        with self.faults_path.open("a") as file:
            print(json.dumps(asdict(event)), file=file)

    def run_verb(self, verb: str, nodes: list[str], *options: str) -> None:
        self.log_fault(" ".join([verb, *options]), nodes)
        run_meterchain("devnet", verb, "--dir", self.directory, *options, *nodes)

    def wipe_disk(self, node: str) -> None:
        self.log_fault("wipe", [node], damages_disk=True)
        shutil.rmtree(self.data_directories[node])

    def find_process_id(self, node: str) -> int | None:
        """Returns None if the process that the devnet started for `node` has exited."""
        process = read_json(self.directory / "control.json")["nodes"][node]["process"]
        if process is None:
            return None
        try:
            fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            return None
        state, start_ticks = fields[0], int(fields[19])
        return (
            int(process["pid"]) if state != "Z" and start_ticks == process["start_ticks"] else None
        )

    def read_log(self, node: str) -> list[str]:
        return self.get_node_file(node, "node.log").read_text().splitlines()

    def read_log_tail(self, node: str) -> str:
        return "\n".join(self.read_log(node)[-6:])

    def wait_for_leader(self) -> str:
        """Returns, in the middle of a slot, the producer that should be building its block."""
        time.sleep((0.25 - time.time()) % 0.5)
        header = self.nodes.fetch_json(self.producers[0], "/v1/blocks?limit=1")["blocks"][0]
        return self.producers[int(header["epoch"] + header["view"] + 1) % len(self.producers)]

    def wait_for_recovery(self) -> None:
        require_progress(self.nodes, self.repair_stopped_nodes)

    def repair_stopped_nodes(self) -> None:
        """Follows the runbook for `corrupt data`. Any other exit is a failure."""
        for node in self.nodes.names:
            if self.find_process_id(node) is not None:
                continue
            log_tail = self.read_log_tail(node)
            if node not in self.corrupted_nodes or "corrupt data" not in log_tail:
                raise AuditError(f"{node} exited unexpectedly:\n{log_tail}")
            self.corrupted_nodes.remove(node)
            self.wipe_disk(node)
            self.run_verb("start", [node])

    def check_logs(self) -> None:
        """All producers are honest, so none may panic, reject a block or see a double vote."""
        for node in self.nodes.names:
            for line in self.read_log(node):
                if any(text in line for text in FORBIDDEN_LOG_TEXTS):
                    raise AuditError(f"{node} logged: {line}")
