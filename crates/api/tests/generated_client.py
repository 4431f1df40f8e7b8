"""Uses the client that openapi-python-client generates from /openapi.json; see scripts/fuzz-api.

The argument is a node's URL, and the standard input is a signed `arcade.roll` of `player0`.
"""

import importlib
import json
import pkgutil
import sys
from typing import Any

package = importlib.import_module("meterchain_api")
models = importlib.import_module("meterchain_api.models")
client = package.Client(base_url=sys.argv[1], raise_on_unexpected_status=True)


def call_operation(operation: str, *arguments: object, **parameters: object) -> Any:
    module = importlib.import_module(f"meterchain_api.api.default.{operation}")
    return module.sync(*arguments, client=client, **parameters)


for module_info in pkgutil.walk_packages(package.__path__, "meterchain_api."):
    importlib.import_module(module_info.name)

submission = models.Submission(transactions=[json.load(sys.stdin)["transaction"]])
response = call_operation("submit_transactions", body=submission, wait=models.WaitCondition.FINAL)
receipt = response.results[0].receipt
assert isinstance(receipt, models.Receipt), response
assert receipt.outcome == models.Outcome.EXECUTED
assert call_operation("get_transaction", receipt.id).receipt == receipt
assert receipt in call_operation("get_block", receipt.height).transactions
assert call_operation("list_account_history", "player0").transactions[0].id == receipt.id
assert call_operation("get_status").chain_id == call_operation("get_chain").chain_id
assert call_operation("get_epoch", 0).producers[0].name == "p0"
assert call_operation("get_account", "player0", proof=True).proof.value
assert call_operation("get_account", "nobody").error.code == "unknown_account"
assert call_operation("list_rows", "arcade", "balances", height=receipt.height).rows
assert call_operation("get_code", "arcade").payload.read(4) == b"\0asm"
request = models.UnsignedRequest(sender="player0", contract="arcade", action="roll")
assert call_operation("simulate_transaction", body=request).suggested_max_cpu_us > 0
