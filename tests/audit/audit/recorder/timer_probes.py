"""The scenarios of scheduled calls. Their contracts are deployed once the chain has version 5."""

from pathlib import Path
from random import Random

from wasmtime import wat2wasm

from audit.record import FIRE_TIMER_ACTION, SET_TIMER_ACTION, Kind, TimerMode
from audit.recorder.accounts import import_accounts
from audit.recorder.binary import run_meterchain
from audit.recorder.encoding import encode_integer, encode_name
from audit.recorder.game_probes import GameProbes, get_response
from audit.recorder.prize_game import ALLOWANCE_US, CONTRACT_DIRECTORY, QUOTA_BYTES
from audit.recorder.probes import WAIT_QUERY, Scenarios

KEY_COUNT = 40
# Calls are due at multiples of this, so that a block has several.
DUE_PERIOD_SLOTS = 8


def create_timer_accounts(devnet_directory: Path, output_directory: Path, prefix: str) -> list[str]:
    names, option = [f"{prefix}.timer{index}" for index in range(2)], f"--devnet={devnet_directory}"
    rows = [(name, ALLOWANCE_US, 0) for name in names]
    import_accounts(devnet_directory, output_directory / "timer-accounts.csv", rows)
    for name in names:
        run_meterchain("account", "allow-deploy", name, option)
        run_meterchain("account", "set-quota", name, QUOTA_BYTES, option)
    return names


class TimerProbes:
    def __init__(self, game_probes: GameProbes, contracts: list[str]) -> None:
        self.game_probes = game_probes
        self.client = game_probes.client
        self.contracts = contracts
        self.deployment_heights: dict[str, int] = {}

    def list_scenarios(self) -> Scenarios:
        return {
            self.set_timers: 6,
            self.restrict_contract: 1,
            self.list_calls: 3,
            self.cancel_call: 1,
        }

    def deploy_timer(self, random: Random, contract: str) -> None:
        module = bytes(wat2wasm((CONTRACT_DIRECTORY / "timer.wat").read_text()))
        args = encode_integer(len(module), 4) + module
        exchange = self.game_probes.send_action(
            random, contract, "deploy", args, WAIT_QUERY, max_cpu_us=50_000
        )
        response = get_response(exchange)
        receipt = (response and response["results"][0].get("receipt")) or {}
        if receipt.get("outcome") == "executed":
            self.deployment_heights[contract] = receipt["height"]

    def set_timers(self, random: Random) -> None:
        node = random.choice(self.game_probes.probes.node_names)
        if not (status := self.game_probes.fetch_version_5_status(node)):
            return
        if (contract := random.choice(self.contracts)) not in self.deployment_heights:
            self.deploy_timer(random, contract)
            return
        for _ in range(6):
            period = status["final_slot"] // DUE_PERIOD_SLOTS + random.randrange(3)
            args = encode_integer(random.randrange(KEY_COUNT)) + bytes(
                [random.choice(list(TimerMode))]
            )
            args += encode_integer(period * DUE_PERIOD_SLOTS)
            sender = random.choice(self.game_probes.game.guests[1:-1])
            self.game_probes.send_action(random, sender, SET_TIMER_ACTION, args, contract=contract)

    def restrict_contract(self, random: Random) -> None:
        """Pauses, bans or starves the second contract, or lifts one of these."""
        contract, is_restricted = self.contracts[1], random.random() < 0.25
        if contract not in self.deployment_heights:
            return
        action = random.choice(["set_paused", "set_banned", "set_allowance"])
        if action == "set_allowance":
            self.game_probes.set_allowance(random, contract, 0 if is_restricted else ALLOWANCE_US)
        else:
            args = encode_name(contract) + bytes([is_restricted])
            self.game_probes.send_action(random, "operator", action, args)

    def cancel_call(self, random: Random) -> None:
        """Only the operator and the contract's account may."""
        if (contract := random.choice(self.contracts)) in self.deployment_heights:
            args = encode_name(contract) + encode_name(FIRE_TIMER_ACTION)
            args += encode_integer(random.randrange(KEY_COUNT))
            sender = random.choice(["operator", self.contracts[0]])
            self.game_probes.send_action(random, sender, "cancel_scheduled_call", args)

    def list_calls(self, random: Random) -> None:
        contract, node = (
            random.choice(self.contracts),
            random.choice(self.game_probes.probes.node_names),
        )
        if height := self.deployment_heights.get(contract):
            self.client.send_request(node, Kind.SCHEDULED_CALLS, contract, min_height=height)
