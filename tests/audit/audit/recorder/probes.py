"""The recorded clients. Each scenario is a short sequence of requests to random nodes."""

import threading
import time
from collections.abc import Callable
from contextlib import closing
from random import Random
from typing import TypeAlias

from audit.record import PROBE_ACTION, Exchange, Json, Kind
from audit.recorder.accounts import MAX_CPU_US, ProbeAccounts
from audit.recorder.binary import Signer
from audit.recorder.client import RecordingClient
from audit.recorder.encoding import encode_integer, encode_key, encode_name, encode_set_keys
from audit.recorder.mutable_accounts import MutableAccounts, build_probe_module

STATUS_INTERVAL_SECONDS = 0.1
SCENARIO_INTERVAL_SECONDS = 0.2
LONG_LIFETIME_SLOTS = 480
SHORT_LIFETIME_SLOTS = 20
WAIT_QUERY = "?wait=final&timeout_ms=3000"
SENDER_COUNT = 50
OVERFLOW_ARGS = {"to": "overflow.sink", "amount": 1}

# Each scenario with its relative frequency.
Scenarios: TypeAlias = dict[Callable[[Random], None], float]


def get_status(exchange: Exchange) -> str | None:
    return exchange.response["results"][0]["status"] if exchange.http_status == 200 else None


class Probes:
    """Needs `player0` to `player99`. Only the upper half overflows, which gets it throttled."""

    def __init__(
        self,
        client: RecordingClient,
        signer: Signer,
        accounts: ProbeAccounts,
        mutable_accounts: MutableAccounts,
    ) -> None:
        self.mutable_accounts = mutable_accounts
        self.client = client
        self.signer = signer
        self.accounts = accounts
        self.node_names = client.nodes.names
        self.stop_event = threading.Event()
        self.latest_height = 0
        self.final_transactions: list[Json] = []
        self.signed_ids: list[str] = []
        self.upgraded_nodes: list[str] = []

    def poll_status(self, node: str, stop_event: threading.Event) -> None:
        with closing(self.client.nodes.create_connection(node)) as connection:
            while not stop_event.is_set():
                exchange = self.client.send_on_connection(connection, node, Kind.STATUS)
                if exchange.http_status == 200:
                    self.latest_height = max(self.latest_height, exchange.response["final_height"])
                    is_upgraded = exchange.response["max_protocol_version"] >= 3
                    if is_upgraded and node not in self.upgraded_nodes:
                        self.upgraded_nodes.append(node)
                stop_event.wait(STATUS_INTERVAL_SECONDS)

    def list_scenarios(self) -> Scenarios:
        return {
            self.play_until_final: 6,
            self.resubmit_old_transaction: 3,
            self.submit_once: 4,
            self.submit_to_several_nodes: 3,
            self.submit_near_expiry: 2,
            self.submit_over_allowance: 2,
            self.compete_for_allowance: 1,
            self.submit_overflow: 1,
            self.read_state: 8,
            self.stream_blocks: 1,
            self.change_keys: 0.5,
            self.play_with_changing_key: 2,
            self.deploy_probe_contract: 0.15,
            self.call_probe_contract: 2,
        }

    def run_scenarios(self, scenarios: Scenarios, random: Random) -> None:
        while not self.stop_event.wait(SCENARIO_INTERVAL_SECONDS):
            random.choices(list(scenarios), list(scenarios.values()))[0](random)

    def sign_action(
        self,
        sender: str,
        action: str,
        args: Json,
        *,
        contract: str = "arcade",
        max_cpu_us: int = MAX_CPU_US,
        lifetime_slots: int = LONG_LIFETIME_SLOTS,
        signer: Signer | None = None,
        sponsor: str | None = None,
    ) -> Json:
        """`args` is JSON, or the encoded bytes."""
        signed = (signer or self.signer).sign_transaction(
            {
                "sender": sender,
                "contract": contract,
                "action": action,
                **({"args_hex": args.hex()} if isinstance(args, bytes) else {"args": args}),
                "max_cpu_us": max_cpu_us,
                "expiry_slot": int(time.time() * 2) + lifetime_slots,
                **({"sponsor": sponsor} if sponsor else {}),
            }
        )
        self.signed_ids.append(signed["id"])
        return signed

    def sign_random_play(self, random: Random) -> Json:
        sender = random.choice([choose_player(random), random.choice(self.accounts.exhausted)])
        match random.randrange(4):
            case 0:
                return self.sign_action(sender, "roll", {})
            case 1:
                battle = {"opponent": choose_player(random), "rounds": random.randint(20, 200)}
                return self.sign_action(sender, "battle", battle)
            case 2:  # Fails as cpu_exceeded or reservation_exceeded, or just fits.
                return self.sign_action(
                    sender, "roll", {}, max_cpu_us=random.choice([10, 20, 100, 200])
                )
            case _:
                transfer = {"to": choose_player(random), "amount": random.randint(1, 1000)}
                return self.sign_action(sender, "transfer", transfer)

    def sign_near_expiry(self, random: Random) -> Json:
        return self.sign_action(
            choose_player(random), "roll", {}, lifetime_slots=random.randint(-1, 2)
        )

    def sign_over_allowance(self, random: Random) -> Json:
        sender = random.choice(self.accounts.overdrawn + self.accounts.small)
        return self.sign_action(sender, "roll", {}, lifetime_slots=SHORT_LIFETIME_SLOTS)

    def choose_upgraded_node(self, random: Random) -> str | None:
        """Release 0.2.0, from which a recorded network may upgrade, lacks the newer routes."""
        return random.choice(self.upgraded_nodes) if self.upgraded_nodes else None

    def choose_nodes(self, random: Random, count: int) -> list[str]:
        return random.sample(self.node_names, min(count, len(self.node_names)))

    def choose_min_height(self, random: Random) -> int | None:
        """Usually none or the latest height, and sometimes one that no node reaches in time."""
        heights = [None, self.latest_height, self.latest_height + 10]
        return random.choices(heights, [20, 10, 1])[0]

    def submit_transaction(self, node: str, signed: Json, query: str = "") -> str | None:
        return get_status(self.client.send_request(node, Kind.SUBMIT, signed["transaction"], query))

    def play_until_final(self, random: Random) -> None:
        """Resends the same bytes until they are final, and then asks other nodes about them."""
        signed = self.sign_random_play(random)
        while self.submit_transaction(random.choice(self.node_names), signed, WAIT_QUERY) not in (
            "final",
            "expired",
        ):
            if self.stop_event.wait(SCENARIO_INTERVAL_SECONDS):
                return
        self.submit_transaction(random.choice(self.node_names), signed)
        self.client.send_request(random.choice(self.node_names), Kind.LOOKUP, signed["id"])
        self.final_transactions.append(signed)

    def resubmit_old_transaction(self, random: Random) -> None:
        """Tests duplicate protection across whatever faults happened since it became final."""
        if self.final_transactions:
            self.submit_transaction(
                random.choice(self.node_names), random.choice(self.final_transactions)
            )

    def submit_once(self, random: Random) -> None:
        """Does not resend, so that a transaction which the node drops stays lost."""
        node, signed = random.choice(self.node_names), self.sign_random_play(random)
        query = random.choice(["", "", "?wait=final&timeout_ms=300"])
        min_height = self.choose_min_height(random)
        self.client.send_request(node, Kind.SUBMIT, signed["transaction"], query, min_height)
        self.stop_event.wait(random.uniform(0, 0.6))
        self.client.send_request(node, Kind.LOOKUP, signed["id"])

    def submit_to_several_nodes(self, random: Random) -> None:
        signed = self.sign_random_play(random)
        for node in self.choose_nodes(random, 4):
            self.submit_transaction(node, signed)

    def submit_near_expiry(self, random: Random) -> None:
        signed = self.sign_near_expiry(random)
        for node in self.choose_nodes(random, 2):
            self.submit_transaction(node, signed, WAIT_QUERY)

    def submit_over_allowance(self, random: Random) -> None:
        signed = self.sign_over_allowance(random)
        for node in self.choose_nodes(random, 7):
            self.submit_transaction(node, signed)

    def compete_for_allowance(self, random: Random) -> None:
        """Leaves room for one transaction and sends several, so that a block rejects the rest."""
        name, node = random.choice(self.accounts.small), random.choice(self.node_names)
        account = self.client.send_request(node, Kind.ACCOUNT, name)
        if account.http_status != 200:
            return
        # Encoded arguments get no account base, so signing needs no node.
        allowance_us = int(account.response["cpu"]["used_us"]) + MAX_CPU_US
        args = encode_name(name) + encode_integer(allowance_us)
        change = self.sign_action("operator", "set_allowance", args, contract="system")
        self.submit_transaction(node, change, WAIT_QUERY)
        for node in self.choose_nodes(random, 2):
            self.submit_transaction(
                node, self.sign_action(name, "roll", {}, lifetime_slots=SHORT_LIFETIME_SLOTS)
            )

    def submit_overflow(self, random: Random) -> None:
        sender = f"player{SENDER_COUNT + random.randrange(SENDER_COUNT)}"
        signed = self.sign_action(
            sender, "transfer", OVERFLOW_ARGS, lifetime_slots=SHORT_LIFETIME_SLOTS
        )
        self.submit_transaction(random.choice(self.node_names), signed, WAIT_QUERY)

    def read_state(self, random: Random) -> None:
        node, player = random.choice(self.node_names), choose_player(random)
        name = random.choice(random.choice([[player], *vars(self.accounts).values()]))
        self.client.send_request(
            node, Kind.ACCOUNT, name, min_height=self.choose_min_height(random)
        )
        self.client.send_request(node, Kind.BALANCE, player)
        self.client.send_request(node, Kind.HISTORY, name)

    def change_keys(self, random: Random) -> None:
        """Replaces the keys as the operator, or edits a session key with a possibly revoked key."""
        name, signers = self.mutable_accounts.key_account, self.mutable_accounts.signers
        full_key, other_key = random.sample(list(signers), 2)
        session = {
            "contract": "arcade",
            "expiry_slot": int(time.time() * 2) + random.randint(2, 30),
        }
        session_key = {"public_key": other_key, "scope": {"session": session}}
        keys = [{"public_key": full_key, "scope": "full"}, session_key][: random.randint(1, 2)]
        sender, signer, action, args = random.choice(
            [
                ("operator", None, "set_keys", encode_set_keys(name, keys)),
                (name, signers[full_key], "add_key", encode_key(session_key)),
                (name, signers[full_key], "remove_key", bytes.fromhex(other_key)),
            ]
        )
        signed = self.sign_action(
            sender,
            action,
            args,
            contract="system",
            lifetime_slots=SHORT_LIFETIME_SLOTS,
            signer=signer,
        )
        self.submit_transaction(random.choice(self.node_names), signed)

    def play_with_changing_key(self, random: Random) -> None:
        name, signers = self.mutable_accounts.key_account, self.mutable_accounts.signers
        signer = random.choice(list(signers.values()))
        signed = self.sign_action(
            name, "roll", {}, lifetime_slots=SHORT_LIFETIME_SLOTS, signer=signer
        )
        for node in self.choose_nodes(random, 2):
            self.submit_transaction(node, signed)
        self.client.send_request(random.choice(self.node_names), Kind.ACCOUNT, name)

    def deploy_probe_contract(self, random: Random) -> None:
        module = build_probe_module(random.randbytes(8))
        args = len(module).to_bytes(4, "little") + module
        signed = self.sign_action(self.mutable_accounts.contract, "deploy", args, contract="system")
        self.submit_transaction(random.choice(self.node_names), signed)

    def call_probe_contract(self, random: Random) -> None:
        contract, node = self.mutable_accounts.contract, random.choice(self.node_names)
        signed = self.sign_action(choose_player(random), PROBE_ACTION, b"", contract=contract)
        self.submit_transaction(node, signed)
        self.client.send_request(node, Kind.CONTRACT, random.choice([contract, "arcade"]))

    def stream_blocks(self, random: Random) -> None:
        heights = [max(0, self.latest_height - 5), self.latest_height + 1]
        self.client.send_request(random.choice(self.node_names), Kind.STREAM, heights)


def choose_player(random: Random) -> str:
    return f"player{random.randrange(SENDER_COUNT)}"
