"""The scenarios of protocol version 5: several calls, lists of scopes, and passkeys."""

import time
from pathlib import Path
from random import Random

from audit.record import Kind
from audit.recorder.accounts import MAX_CPU_US, import_accounts
from audit.recorder.encoding import encode_integer, encode_name, encode_scope
from audit.recorder.game_probes import GameProbes
from audit.recorder.passkey import PRESENT_AND_VERIFIED, Passkey
from audit.recorder.prize_game import ALLOWANCE_US
from audit.recorder.probes import SHORT_LIFETIME_SLOTS, WAIT_QUERY, Scenarios, choose_player

SESSION_SLOTS = 120
SCOPES = (
    ["arcade"],
    ["arcade:transfer"],
    ["arcade:roll", "arcade:transfer"],
    ["other", "arcade:roll"],
)


class PasskeyAccounts:
    """`player` keeps its devnet key, with which it adds and removes `passkeys`."""

    def __init__(self, devnet_directory: Path, output_directory: Path, prefix: str) -> None:
        self.player, self.sponsor = f"{prefix}.passkeys", f"{prefix}.patron"
        self.passkeys = [Passkey(f"{prefix}/{index}") for index in range(3)]
        rows = [(name, ALLOWANCE_US, 0) for name in (self.player, self.sponsor)]
        import_accounts(devnet_directory, output_directory / "passkey-accounts.csv", rows)


class PasskeyProbes:
    def __init__(self, game_probes: GameProbes, accounts: PasskeyAccounts) -> None:
        self.game_probes = game_probes
        self.probes = game_probes.probes
        self.accounts = accounts

    def list_scenarios(self) -> Scenarios:
        return {
            self.send_calls: 10,
            self.change_passkey: 2,
            self.change_offer: 1,
            self.fund_player: 1.5,
            self.raise_allowance: 1,
        }

    def send_calls(self, random: Random) -> None:
        """Any call can lack the coins or draw too early, and a few signatures are invalid."""
        node = random.choice(self.probes.node_names)
        if not (status := self.game_probes.fetch_version_5_status(node)):
            return
        calls = []
        for _ in range(random.choice([1, 2, 3, 8])):
            amount = random.choices([random.randint(1, 100), 2**60], [15, 1])[0]
            args = encode_name(choose_player(random)) + encode_integer(amount)
            calls.append(("arcade", "transfer", args))
        if random.random() < 0.4:
            calls[random.choice([0, -1, -1])] = ("arcade", "roll", b"")
        fields = {
            "sender": self.accounts.player,
            "calls": calls,
            "sponsor": random.choice([None, None, self.accounts.sponsor]),
            "max_cpu_us": MAX_CPU_US,
            "expiry_slot": int(time.time() * 2) + SHORT_LIFETIME_SLOTS,
            "salt": random.getrandbits(64),
        }
        flags = random.choices([PRESENT_AND_VERIFIED, 1], [20, 1])[0]
        signed = random.choice(self.accounts.passkeys).sign_transaction(
            status, fields, flags, has_high_s=random.random() < 0.05
        )
        self.probes.signed_ids.append(signed["id"])
        self.probes.submit_transaction(node, signed, random.choice(["", "", WAIT_QUERY]))

    def change_passkey(self, random: Random) -> None:
        """The first passkey is a full key, and the others are session keys."""
        player, index = self.accounts.player, random.randrange(len(self.accounts.passkeys))
        public_key = self.accounts.passkeys[index].public_key
        if random.random() < 0.15:
            self.game_probes.send_action(random, player, "remove_key", public_key[1:])
            return
        expiry = encode_integer(int(time.time() * 2) + SESSION_SLOTS)
        scope = b"\1" + encode_scope(random.choice(SCOPES)) + expiry if index else b"\0"
        self.game_probes.send_action(random, player, "add_key", public_key + scope)
        self.probes.client.send_request(random.choice(self.probes.node_names), Kind.ACCOUNT, player)

    def change_offer(self, random: Random) -> None:
        args = b"\1" + encode_scope(random.choice(SCOPES)) + encode_integer(ALLOWANCE_US)
        self.game_probes.send_action(random, self.accounts.sponsor, "set_sponsorship", args)
        node = random.choice(self.probes.node_names)
        self.probes.client.send_request(node, Kind.ACCOUNT, self.accounts.sponsor)

    def fund_player(self, random: Random) -> None:
        args = encode_name(self.accounts.player) + encode_integer(10_000)
        sender = choose_player(random)
        self.game_probes.send_action(random, sender, "transfer", args, contract="arcade")

    def raise_allowance(self, random: Random) -> None:
        """Only some roles have the right, and none may lower an allowance or raise a delegate's."""
        staff = self.game_probes.game.staff
        target = random.choice([self.accounts.player, self.accounts.player, staff[0]])
        args = encode_name(target) + encode_integer(ALLOWANCE_US + random.randrange(-1, 1_000))
        self.game_probes.send_action(random, random.choice(staff), "set_allowance", args)
