"""The faults. Each one ends with every node started and connected again."""

import logging
import resource
import shutil
import time
from collections.abc import Callable
from random import Random

from audit.local.consensus_files import CONSENSUS_FILE_FAULTS
from audit.local.devnet import Devnet
from audit.recorder.binary import AuditError
from audit.recorder.collection import wait_until
from audit.recorder.mutable_accounts import encode_custom_section

DAY_MS = 86_400_000
NEWEST_PROTOCOL_VERSION = 6

logger = logging.getLogger(__name__)


def hold_fault(random: Random) -> None:
    time.sleep(random.uniform(1, 4))


def choose_minority(devnet: Devnet, random: Random) -> list[str]:
    """Returns as many producers as may fail at once, and half of the followers on average."""
    followers = [node for node in devnet.followers if random.random() < 0.5]
    return random.sample(devnet.producers, devnet.fault_bound) + followers


def restart_nodes(devnet: Devnet, random: Random, nodes: list[str]) -> None:
    devnet.run_verb("kill", nodes)
    hold_fault(random)
    devnet.run_verb("start", nodes)


def kill_leader(devnet: Devnet, random: Random) -> None:
    restart_nodes(devnet, random, [devnet.wait_for_leader()])


def kill_many(devnet: Devnet, random: Random) -> None:
    count = random.randint(devnet.fault_bound + 1, len(devnet.producers) - 1)
    restart_nodes(devnet, random, random.sample(devnet.producers, count))


def kill_all(devnet: Devnet, random: Random) -> None:
    restart_nodes(devnet, random, devnet.nodes.names)


def kill_during_recovery(devnet: Devnet, random: Random) -> None:
    nodes = random.choice([choose_minority(devnet, random), devnet.nodes.names])
    restart_nodes(devnet, random, nodes)
    for max_delay_seconds in (0.05, 0.3, 1, 2):
        time.sleep(random.uniform(0, max_delay_seconds))
        devnet.run_verb("kill", nodes)
        devnet.run_verb("start", nodes)


def pause_mid_block(devnet: Devnet, random: Random) -> None:
    """Freezes the leader, and then some validators, while a block is being streamed."""
    for validators in ([], choose_minority(devnet, random)):
        leader = devnet.wait_for_leader()
        devnet.run_verb("pause", validators or [leader])
        hold_fault(random)
        devnet.run_verb("resume", validators or [leader])


def partition_minority(devnet: Devnet, random: Random) -> None:
    """Also restarts an isolated producer, which must not become ready on its old chain."""
    nodes = choose_minority(devnet, random)
    devnet.run_verb("partition", nodes)
    hold_fault(random)
    restart_nodes(devnet, random, nodes[:1])
    hold_fault(random)
    devnet.run_verb("heal", [])


def partition_without_quorum(devnet: Devnet, random: Random) -> None:
    devnet.run_verb("partition", random.sample(devnet.producers, len(devnet.producers) // 2))
    hold_fault(random)
    devnet.run_verb("heal", [])


def accumulate_backlog(devnet: Devnet, random: Random) -> None:
    """Halts the chain for 60,000 transactions at 4,000 a second, and interrupts the draining."""
    for duration_seconds in (15, 2, 2):
        devnet.run_verb("partition", random.sample(devnet.producers, len(devnet.producers) // 2))
        time.sleep(duration_seconds)
        devnet.run_verb("heal", [])
        time.sleep(random.uniform(1, 2))


def throttle_nodes(devnet: Devnet, random: Random) -> None:
    nodes = choose_minority(devnet, random)
    devnet.run_verb("throttle", nodes, "--cores=0.05")
    time.sleep(random.uniform(4, 8))
    devnet.run_verb("throttle", nodes, "--off")


def skew_clocks(devnet: Devnet, random: Random) -> None:
    """Sets offsets within the supported 150 ms, which stay during the following faults."""
    for node in devnet.nodes.names:
        devnet.run_verb("skew", [node], f"--offset-ms={random.randint(-150, 150)}")


def jump_clocks(devnet: Devnet, random: Random) -> None:
    nodes = choose_minority(devnet, random)
    for offset_ms in random.sample([DAY_MS, -DAY_MS, random.randint(-3000, 3000)], 3):
        devnet.run_verb("skew", nodes, f"--offset-ms={offset_ms}")
        hold_fault(random)
    devnet.run_verb("skew", devnet.nodes.names, "--offset-ms=2000")
    hold_fault(random)
    devnet.run_verb("skew", devnet.nodes.names, "--offset-ms=0")


def wipe_disks(devnet: Devnet, random: Random) -> None:
    """The wiped nodes replay the chain with their clocks a day ahead or behind."""
    nodes = choose_minority(devnet, random)
    devnet.run_verb("kill", nodes)
    for node in nodes:
        devnet.wipe_disk(node)
    devnet.run_verb("skew", nodes, f"--offset-ms={random.choice([DAY_MS, -DAY_MS])}")
    hold_fault(random)
    devnet.run_verb("start", nodes)
    devnet.wait_for_recovery()
    devnet.run_verb("skew", nodes, "--offset-ms=0")


def roll_back_disks(devnet: Devnet, random: Random) -> None:
    replace_disks(devnet, random, restarts_all=False)


def kill_all_and_lose_disks(devnet: Devnet, random: Random) -> None:
    replace_disks(devnet, random, restarts_all=True)


def wipe_disk_without_quorum(devnet: Devnet, random: Random) -> None:
    """With f producers dead, the chain can continue only with the votes of a wiped one."""
    wiped_node, *dead_nodes = random.sample(devnet.producers, devnet.fault_bound + 1)
    devnet.run_verb("kill", dead_nodes)
    hold_fault(random)
    devnet.run_verb("kill", [wiped_node])
    devnet.wipe_disk(wiped_node)
    hold_fault(random)
    height = devnet.nodes.fetch_highest_height()
    devnet.run_verb("start", [wiped_node])
    if not wait_until(lambda: devnet.nodes.fetch_highest_height() >= height + 4):
        raise AuditError(f"the chain did not resume from height {height} with {wiped_node}")
    devnet.run_verb("start", dead_nodes)


def replace_disks(devnet: Devnet, random: Random, restarts_all: bool) -> None:
    """Restores older copies of some disks. With `restarts_all`, about half stay empty instead."""
    nodes = choose_minority(devnet, random)
    backups = {node: devnet.data_directories[node].with_name("backup") for node in nodes}
    devnet.run_verb("kill", nodes)
    for node, backup in backups.items():
        shutil.copytree(devnet.data_directories[node], backup)
    devnet.run_verb("start", nodes)
    devnet.wait_for_recovery()
    hold_fault(random)
    restarted_nodes = devnet.nodes.names if restarts_all else nodes
    devnet.run_verb("kill", restarted_nodes)
    for node, backup in backups.items():
        devnet.wipe_disk(node)
        if restarts_all and random.random() < 0.5:
            shutil.rmtree(backup)
        else:
            devnet.log_fault("restore", [node])
            backup.rename(devnet.data_directories[node])
    time.sleep(random.uniform(0.2, 1))
    devnet.run_verb("start", restarted_nodes)


def corrupt_files(devnet: Devnet, random: Random) -> None:
    """Damages one file of the block log, of the state and of the consensus journal, in turn."""
    for subdirectory in ("history", "state", "consensus"):
        node = random.choice(devnet.producers)
        # File counts and sizes vary between runs, and must not shift the schedule's generator.
        file_random = Random(random.random())
        devnet.run_verb("kill", [node])
        paths = sorted((devnet.data_directories[node] / subdirectory).rglob("*"))
        path = file_random.choice(
            [path for path in paths if path.is_file() and path.stat().st_size]
        )
        content = bytearray(path.read_bytes())
        offset = file_random.randrange(max(1, len(content.rstrip(b"\0"))))
        if file_random.random() < 0.3:
            action = "truncate"
            del content[offset:]
        else:
            action = "flip a bit of"
            content[offset] ^= 1 << file_random.randrange(8)
        relative_path = path.relative_to(devnet.data_directories[node])
        devnet.log_fault(
            f"{action} {relative_path} at offset {offset} on", [node], damages_disk=True
        )
        path.write_bytes(content)
        devnet.corrupted_nodes.add(node)
        devnet.run_verb("start", [node])
        devnet.wait_for_recovery()


def fill_disk(devnet: Devnet, random: Random) -> None:
    """Fails a node's next block write midway with a file size limit, which needs no root."""
    node = random.choice(devnet.nodes.storing_names)
    if (process_id := devnet.find_process_id(node)) is None:
        raise AuditError(f"{node} exited unexpectedly:\n{devnet.read_log_tail(node)}")
    segment = max((devnet.data_directories[node] / "history").glob("*.log"))
    limit = len(segment.read_bytes().rstrip(b"\0")) + random.randrange(100_000)
    devnet.log_fault(f"limit files to {limit} bytes on", [node])
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, (limit, limit))
    has_exited = wait_until(lambda: devnet.find_process_id(node) is None)
    if not has_exited or "File too large" not in devnet.read_log_tail(node):
        raise AuditError(f"{node} did not stop with the write error:\n{devnet.read_log_tail(node)}")
    hold_fault(random)
    devnet.run_verb("start", [node])


def isolate_until_stale(devnet: Devnet, random: Random) -> None:
    """Cuts off a minority and a follower for longer than the API's `max_age_ms`."""
    nodes = {*choose_minority(devnet, random), random.choice(devnet.followers)}
    devnet.run_verb("partition", sorted(nodes))
    time.sleep(random.uniform(9, 11))
    devnet.run_verb("heal", [])


def change_producers_and_lose_disks(devnet: Devnet, random: Random) -> None:
    """Wipes a quorum of the genesis producers, of which f still produce, in both orders."""
    original_producers = devnet.genesis_producers
    quorum = len(original_producers) - (len(original_producers) - 1) // 3
    wiped_nodes = random.sample(original_producers, quorum)
    retired_nodes = wiped_nodes[: len(devnet.standbys)]
    devnet.set_producers(
        [name for name in original_producers if name not in retired_nodes] + devnet.standbys
    )
    other_nodes = [name for name in devnet.nodes.names if name not in wiped_nodes]
    for first_nodes, last_nodes, delay_seconds in (
        (wiped_nodes, other_nodes, 8),
        (other_nodes, wiped_nodes, random.uniform(0, 2)),
    ):
        devnet.run_verb("kill", devnet.nodes.names)
        for node in wiped_nodes:
            devnet.wipe_disk(node)
        devnet.run_verb("start", random.sample(first_nodes, len(first_nodes)))
        time.sleep(delay_seconds)
        devnet.run_verb("start", random.sample(last_nodes, len(last_nodes)))
        devnet.wait_for_recovery()


def wipe_all_producers(devnet: Devnet, random: Random) -> None:
    """Beyond the fault bound, the chain must halt at its last block until it is resumed."""
    producers = devnet.producers
    height = halt_chain(devnet, random)
    devnet.run_verb("kill", producers)
    for node in producers:
        devnet.wipe_disk(node)
    devnet.run_verb("heal", [])
    devnet.run_verb("start", producers)
    wait_until(lambda: min(fetch_heights(devnet, devnet.nodes.names)) >= height)
    time.sleep(5)
    if set(heights := fetch_heights(devnet, devnet.nodes.names)) != {height}:
        raise AuditError(f"expected a halt at height {height}, but the nodes are at {heights}")
    devnet.run_verb("kill", producers)
    for node in producers:
        devnet.run_offline_command(node, "chain", "resume", "--height", height, "--last-slot", 0)
    devnet.run_verb("start", producers)


def fetch_heights(devnet: Devnet, nodes: list[str]) -> list[int]:
    """Returns -1 for a node that does not answer."""
    return [
        status["final_height"] if status else -1 for status in map(devnet.nodes.fetch_status, nodes)
    ]


def halt_chain(devnet: Devnet, random: Random) -> int:
    """Partitions the producers at a height that a follower has, and returns that height."""
    nodes = random.sample(devnet.producers, len(devnet.producers) // 2)
    while True:
        devnet.run_verb("partition", nodes)
        time.sleep(3)
        if (height := devnet.nodes.fetch_highest_height()) in fetch_heights(
            devnet, [node for node in devnet.followers if node in devnet.nodes.storing_names]
        ):
            return height
        devnet.run_verb("heal", [])
        devnet.wait_for_recovery()


def redeploy_arcade(devnet: Devnet, random: Random) -> None:
    """Gives the busy contract a new code hash, while a minority misses the deployment."""
    module = devnet.nodes.fetch_bytes(devnet.producers[0], "/v1/contracts/arcade/code")
    module_path = devnet.directory.with_name("arcade.wasm")
    module_path.write_bytes(module + encode_custom_section("audit", random.randbytes(8)))
    nodes = choose_minority(devnet, random)
    devnet.run_verb("kill", nodes)
    devnet.run_command("contract", "deploy", "--module", module_path, "--account", "arcade")
    devnet.run_verb("start", nodes)


def upgrade_protocol(devnet: Devnet, random: Random) -> None:
    """Schedules the next protocol version, while a minority misses the switch."""
    expected = devnet.fetch_chain()["protocol_version"] + 1
    if expected > NEWEST_PROTOCOL_VERSION:
        return
    nodes = choose_minority(devnet, random)
    devnet.run_verb("kill", nodes)
    devnet.run_command("epoch", "schedule", f"--protocol-version={expected}")
    hold_fault(random)
    devnet.run_verb("start", nodes)
    devnet.wait_for_recovery()
    if (version := devnet.fetch_chain()["protocol_version"]) != expected:
        raise AuditError(f"the chain runs protocol version {version}, expected {expected}")
    devnet.producers = devnet.fetch_producers()


FAULTS: dict[str, Callable[[Devnet, Random], None]] = {
    fault.__name__: fault
    for fault in (
        kill_leader,
        kill_many,
        kill_all,
        kill_during_recovery,
        pause_mid_block,
        partition_minority,
        partition_without_quorum,
        accumulate_backlog,
        throttle_nodes,
        skew_clocks,
        jump_clocks,
        wipe_disks,
        roll_back_disks,
        kill_all_and_lose_disks,
        wipe_disk_without_quorum,
        corrupt_files,
        fill_disk,
        isolate_until_stale,
        change_producers_and_lose_disks,
        wipe_all_producers,
        redeploy_arcade,
        upgrade_protocol,
    )
}
ALL_FAULTS = FAULTS | {fault.__name__: fault for fault in CONSENSUS_FILE_FAULTS}


def inject_faults(devnet: Devnet, seed: int, fault_names: list[str], round_count: int) -> None:
    """Injects every fault once per round, in a seeded order, and requires recovery after each."""
    random = Random(seed)
    for _ in range(round_count):
        names = random.sample(fault_names, len(fault_names))
        steps = [(name, random) for name in names if name != upgrade_protocol.__name__]
        if upgrade_protocol.__name__ in names:  # Most faults should hit the newest versions.
            step_count = len(steps)
            # The last three switches have their own generators, so that they change no other fault.
            steps.insert(step_count * 3 // 4, (upgrade_protocol.__name__, Random(seed)))
            switches = ((2, Random(seed)), (2, Random(seed)), (3, random), (6, random))
            for divisor, generator in switches:
                steps.insert(step_count // divisor, (upgrade_protocol.__name__, generator))
        for name, generator in steps:
            logger.info("fault: %s", name)
            time.sleep(generator.uniform(0, 0.5))
            ALL_FAULTS[name](devnet, generator)
            devnet.wait_for_recovery()
    devnet.check_logs()
