"""The scenarios of the prize game: draws, retries, sponsors, roles, bans and pauses."""

from random import Random

from audit.record import CLEAR_ACTION, DRAW_ACTION, Exchange, Json, Kind
from audit.recorder.accounts import MAX_CPU_US
from audit.recorder.encoding import encode_integer, encode_name, encode_set_keys
from audit.recorder.prize_game import ALLOWANCE_US, PrizeGame
from audit.recorder.probes import SHORT_LIFETIME_SLOTS, WAIT_QUERY, Probes, Scenarios

# Covers the reservation of `emit_padding`, but not the charge for its event.
PADDING_MAX_CPU_US = 100


def get_response(exchange: Exchange) -> Json:
    return exchange.response if exchange.http_status == 200 else None


class GameProbes:
    """Its transactions expire soon, since a ban or a throttle can keep them out of every block."""

    def __init__(self, probes: Probes, game: PrizeGame) -> None:
        self.probes = probes
        self.client = probes.client
        self.game = game

    def list_scenarios(self) -> Scenarios:
        return {
            self.draw_prizes: 8,
            self.leave_charge_unpaid: 1.5,
            self.clear_balance: 2,
            self.retry_owed_call: 4,
            self.change_sponsorship: 1,
            self.compete_for_sponsor: 0.7,
            self.change_role: 1,
            self.set_banned: 1.5,
            self.set_paused: 1.5,
            self.create_account: 0.7,
            self.recover_account: 1.5,
            self.read_state: 4,
        }

    def sign_action(self, sender: str, action: str, args: Json, **options: Json) -> Json:
        return self.probes.sign_action(
            sender, action, args, lifetime_slots=SHORT_LIFETIME_SLOTS, **options
        )

    def send_action(
        self, random: Random, sender: str, action: str, args: Json, query: str = "", **options: Json
    ) -> Exchange:
        """Calls `system`, unless `options` name a contract."""
        signed = self.sign_action(sender, action, args, **{"contract": "system", **options})
        node = random.choice(self.probes.node_names)
        return self.client.send_request(node, Kind.SUBMIT, signed["transaction"], query)

    def fetch_version_5_status(self, node: str) -> Json:
        """Returns None below protocol version 5. The status of release 0.4.0 names no version."""
        status = get_response(self.client.send_request(node, Kind.STATUS, None))
        return status if status and status.get("protocol_version", 0) >= 5 else None

    def choose_sponsor(self, random: Random) -> str | None:
        return random.choice([None, *self.game.sponsors])

    def choose_moderator(self, random: Random) -> str:
        return random.choice(["operator", *self.game.staff])

    def sign_draw(self, random: Random, guest: str, sponsor: str | None) -> Json:
        args = encode_name(random.choice(self.game.guests)) + encode_name(self.game.bank)
        return self.sign_action(guest, DRAW_ACTION, args, contract=self.game.game, sponsor=sponsor)

    def draw_prizes(self, random: Random) -> None:
        signed = self.sign_draw(
            random, random.choice(self.game.guests), self.choose_sponsor(random)
        )
        for node in self.probes.choose_nodes(random, 2):
            self.probes.submit_transaction(node, signed, random.choice(["", "", WAIT_QUERY]))

    def leave_charge_unpaid(self, random: Random) -> None:
        self.send_action(
            random,
            random.choice(self.game.guests),
            "emit_padding",
            b"",
            contract=self.game.game,
            max_cpu_us=PADDING_MAX_CPU_US,
            sponsor=self.choose_sponsor(random),
        )

    def clear_balance(self, random: Random) -> None:
        winner = encode_name(random.choice(self.game.guests))
        self.send_action(random, self.game.guests[1], CLEAR_ACTION, winner, contract=self.game.bank)

    def retry_owed_call(self, random: Random) -> None:
        """Two accounts retry one call at once, usually after making room in the balance."""
        if (node := self.probes.choose_upgraded_node(random)) is None:
            return
        listing = self.client.send_request(node, Kind.OWED_CALLS, random.choice(self.game.guests))
        if not (page := get_response(listing)) or not page["calls"]:
            return
        call = random.choice(page["calls"])
        senders = random.sample(self.game.guests[1:], 2)
        if random.random() < 0.8:
            winner = encode_name(call["args"]["winner"])
            self.send_action(random, senders[0], CLEAR_ACTION, winner, contract=self.game.bank)
        for sender, query in zip(senders, ("", WAIT_QUERY), strict=True):
            self.send_action(random, sender, "retry_call", bytes.fromhex(call["id"]), query)
        node = self.probes.choose_upgraded_node(random) or node
        self.client.send_request(node, Kind.CALL, call["id"], min_height=call["height"])

    def offer_sponsorship(self, random: Random, sponsor: str, contract: str, limit_us: int) -> None:
        args = b"\1" + encode_name(contract) + encode_integer(limit_us)
        self.send_action(random, sponsor, "set_sponsorship", args, WAIT_QUERY)

    def change_sponsorship(self, random: Random) -> None:
        sponsor = random.choice(self.game.sponsors)
        match random.randrange(6):
            case 0:
                self.send_action(random, sponsor, "set_sponsorship", b"\0")
            case 1:
                self.offer_sponsorship(random, sponsor, self.game.bank, ALLOWANCE_US)
            case _:
                self.offer_sponsorship(random, sponsor, self.game.game, ALLOWANCE_US)

    def compete_for_sponsor(self, random: Random) -> None:
        """Leaves room for one transaction in one of the two windows, and sends several."""
        sponsor, guest = self.game.sponsors[1], random.choice(self.game.guests)
        node = random.choice(self.probes.node_names)
        if random.random() < 0.5:
            read = self.client.send_request(node, Kind.SPONSORED_ACCOUNT, [guest, sponsor])
            if account := get_response(read):
                used_us = int(account.get("sponsored_cpu", {}).get("used_us", 0))
                self.offer_sponsorship(random, sponsor, self.game.game, used_us + MAX_CPU_US)
        elif account := get_response(self.client.send_request(node, Kind.ACCOUNT, sponsor)):
            self.set_allowance(random, sponsor, int(account["cpu"]["used_us"]) + MAX_CPU_US)
        for query in ("", "", WAIT_QUERY, ""):
            signed = self.sign_draw(random, guest, sponsor)
            self.probes.submit_transaction(random.choice(self.probes.node_names), signed, query)
        self.set_allowance(random, sponsor, ALLOWANCE_US)

    def set_allowance(self, random: Random, name: str, allowance_us: int) -> None:
        args = encode_name(name) + encode_integer(allowance_us)
        self.send_action(random, "operator", "set_allowance", args, WAIT_QUERY)

    def change_role(self, random: Random) -> None:
        """Revokes a role, or grants one with random rights and a limit that is soon reached."""
        can_create, can_recover, can_ban, can_pause = (random.random() < 0.75 for _ in range(4))
        # Before protocol version 5, a role that can raise allowances is invalid.
        role = bytes([1, can_create + 2 * can_recover + 4 * (random.random() < 0.4)])
        role += encode_integer(random.choice([ALLOWANCE_US, 10**12, 2**64 - 1]))
        role += bytes([can_ban, can_pause]) + encode_integer(random.choice([2, 6, 1000]), 4)
        args = encode_name(random.choice(self.game.staff)) + random.choice([role] * 5 + [b"\0"])
        self.send_action(random, "operator", "set_role", args)

    def set_banned(self, random: Random) -> None:
        targets = [self.game.guests[-1], self.game.sponsors[0], self.game.staff[1]]
        target = random.choice([*targets, *targets, "operator"])
        args = encode_name(target) + bytes([target == "operator" or random.random() < 0.35])
        self.send_action(random, self.choose_moderator(random), "set_banned", args)

    def set_paused(self, random: Random) -> None:
        contract, probability = random.choice([(self.game.bank, 0.35), (self.game.game, 0.15)])
        args = encode_name(contract) + bytes([random.random() < probability])
        self.send_action(random, self.choose_moderator(random), "set_paused", args)

    def create_account(self, random: Random) -> None:
        public_key = random.choice(list(self.probes.mutable_accounts.signers))
        args = {
            "name": f"{self.game.game}.{random.randrange(16**8):x}",
            "keys": [{"public_key": public_key, "scope": "full"}],
            "threshold": 1,
            "allowance_us": ALLOWANCE_US + random.randrange(2),
            "used_us": 0,
        }
        self.send_action(random, random.choice(self.game.staff), "create_account", args)

    def recover_account(self, random: Random) -> None:
        """Replaces a player's key. An account that must keep signing gets its present keys."""
        accounts = self.probes.mutable_accounts
        others = ["operator", self.game.game, self.game.sponsors[1], self.game.staff[1]]
        target = random.choice([accounts.key_account, random.choice(others)])
        keys = [{"public_key": random.choice(list(accounts.signers)), "scope": "full"}]
        if target != accounts.key_account:
            node = random.choice(self.probes.node_names)
            if not (account := get_response(self.client.send_request(node, Kind.ACCOUNT, target))):
                return
            keys = account["keys"]
        args = encode_set_keys(target, keys)
        self.send_action(random, random.choice(self.game.staff), "set_keys", args)

    def read_state(self, random: Random) -> None:
        game, node = self.game, random.choice(self.probes.node_names)
        guest, sponsor = random.choice(game.guests), random.choice(game.sponsors)
        self.client.send_request(node, Kind.SPONSORED_ACCOUNT, [guest, sponsor])
        self.client.send_request(node, Kind.ACCOUNT, random.choice([guest, sponsor, *game.staff]))
        self.client.send_request(node, Kind.CONTRACT, random.choice([game.game, game.bank]))
        if upgraded_node := self.probes.choose_upgraded_node(random):
            self.client.send_request(upgraded_node, Kind.HISTORY, random.choice([guest, sponsor]))
            self.client.send_request(upgraded_node, Kind.TOPIC_HISTORY, guest)
