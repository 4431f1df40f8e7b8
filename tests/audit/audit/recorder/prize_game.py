"""Creates a game whose prizes another contract pays, and its guests, sponsors and staff."""

import json
from pathlib import Path

from wasmtime import wat2wasm

from audit.recorder.accounts import BOUNDARY_VALUES_US, import_accounts
from audit.recorder.binary import AuditError, run_meterchain
from audit.recorder.client import Nodes

CONTRACT_DIRECTORY = Path(__file__).with_name("contracts")
ALLOWANCE_US = 10**9
QUOTA_BYTES = 10**8


def deploy_contract(devnet_directory: Path, file_name: str, account: str) -> None:
    """Posts `deploy` itself, since the commands refuse the game under protocol version 1."""
    option = f"--devnet={devnet_directory}"
    run_meterchain("account", "allow-deploy", account, option)
    run_meterchain("account", "set-quota", account, QUOTA_BYTES, option)
    module = wat2wasm((CONTRACT_DIRECTORY / file_name).read_text())
    fields = {
        "sender": account,
        "contract": "system",
        "action": "deploy",
        "args_hex": (len(module).to_bytes(4, "little") + module).hex(),
        "max_cpu_us": 50_000,
    }
    signed = run_meterchain("tx", "sign", option, stdin_text=json.dumps(fields))
    nodes, content = Nodes(devnet_directory), {"transactions": [json.loads(signed)["transaction"]]}
    node = next(name for name in nodes.names if nodes.fetch_status(name))
    response = json.loads(nodes.fetch_bytes(node, "/v1/transactions?wait=final", content=content))
    if (response["results"][0].get("receipt") or {}).get("outcome") != "executed":
        raise AuditError(f"the deployment of {account} did not execute: {response}")


class PrizeGame:
    """The first guest has no allowance, so it plays only with a sponsor."""

    def __init__(self, devnet_directory: Path, output_directory: Path, prefix: str) -> None:
        self.game, self.bank = f"{prefix}.game", f"{prefix}.bank"
        self.guests = [f"{prefix}.guest{index}" for index in range(6)]
        self.sponsors = [f"{prefix}.sponsor{index}" for index in range(2)]
        self.staff = [f"{prefix}.staff{index}" for index in range(2)]
        other_names = [*self.guests[1:], self.sponsors[1], *self.staff, self.game, self.bank]
        import_accounts(
            devnet_directory,
            output_directory / "game-accounts.csv",
            [
                (self.guests[0], 0, 0),
                (self.sponsors[0], 2**64 - 1, BOUNDARY_VALUES_US[4]),
                *((name, ALLOWANCE_US, 0) for name in other_names),
            ],
        )
        deploy_contract(devnet_directory, "bank.wat", self.bank)
        deploy_contract(devnet_directory, "game.wat", self.game)
