"""The scenarios of deferred draws. Their contract is deployed once the chain has version 5."""

from pathlib import Path
from random import Random

from wasmtime import wat2wasm

from audit.record import BET_ACTION, Json, Kind
from audit.recorder.accounts import import_accounts
from audit.recorder.binary import run_meterchain
from audit.recorder.encoding import encode_integer, encode_name
from audit.recorder.game_probes import GameProbes, get_response
from audit.recorder.prize_game import ALLOWANCE_US, CONTRACT_DIRECTORY, QUOTA_BYTES
from audit.recorder.probes import WAIT_QUERY, Scenarios


def create_lottery_account(devnet_directory: Path, output_directory: Path, prefix: str) -> str:
    name, option = f"{prefix}.lottery", f"--devnet={devnet_directory}"
    rows = [(name, ALLOWANCE_US, 0)]
    import_accounts(devnet_directory, output_directory / "lottery-account.csv", rows)
    run_meterchain("account", "allow-deploy", name, option)
    run_meterchain("account", "set-quota", name, QUOTA_BYTES, option)
    return name


class LotteryProbes:
    def __init__(self, game_probes: GameProbes, contract: str) -> None:
        self.game_probes = game_probes
        self.client = game_probes.client
        self.contract = contract
        self.is_deployed = False

    def list_scenarios(self) -> Scenarios:
        return {self.place_bets: 8, self.set_paused: 1}

    def execute_action(
        self, random: Random, sender: str, action: str, args: bytes, **options: Json
    ) -> Json:
        """Returns the receipt, or an empty one."""
        exchange = self.game_probes.send_action(random, sender, action, args, WAIT_QUERY, **options)
        response = get_response(exchange)
        return (response and response["results"][0].get("receipt")) or {}

    def deploy_lottery(self, random: Random) -> None:
        node = random.choice(self.game_probes.probes.node_names)
        if self.game_probes.fetch_version_5_status(node):
            module = bytes(wat2wasm((CONTRACT_DIRECTORY / "lottery.wat").read_text()))
            args = encode_integer(len(module), 4) + module
            receipt = self.execute_action(random, self.contract, "deploy", args, max_cpu_us=50_000)
            self.is_deployed = receipt.get("outcome") == "executed"

    def place_bets(self, random: Random) -> None:
        """Sends several bets, and waits on any node for the settlements of the last."""
        if not self.is_deployed:
            self.deploy_lottery(random)
            return
        bets = [encode_integer(random.getrandbits(64)) for _ in range(4)]
        guests = self.game_probes.game.guests[1:]
        for bet in bets[1:]:
            sender = random.choice(guests)
            self.game_probes.send_action(random, sender, BET_ACTION, bet, contract=self.contract)
        sender = random.choice(guests)
        receipt = self.execute_action(random, sender, BET_ACTION, bets[0], contract=self.contract)
        for event in receipt.get("events", []):
            node = random.choice(self.game_probes.probes.node_names)
            self.client.send_request(node, Kind.LOOKUP, event["data"]["id"], WAIT_QUERY)

    def set_paused(self, random: Random) -> None:
        """Pauses the contract right after a bet, and resumes it a block later."""
        if not self.is_deployed:
            return
        sender, bet = self.game_probes.game.guests[1], encode_integer(0)
        self.game_probes.send_action(random, sender, BET_ACTION, bet, contract=self.contract)
        for is_paused in (True, False):
            args = encode_name(self.contract) + bytes([is_paused])
            self.execute_action(random, "operator", "set_paused", args)
