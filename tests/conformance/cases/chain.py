"""A devnet, which the cases read and change without the client under test."""

import asyncio
import base64
import json
import os
from pathlib import Path
from typing import Any

import aiohttp

from .driver import TIMEOUT

INITIAL_BALANCE = 10**12


async def run_meterchain(*arguments: object, input_text: str = "") -> str:
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        os.environ["METERCHAIN"], *map(str, arguments), stdin=pipe, stdout=pipe, stderr=pipe
    )
    output, errors = await process.communicate(input_text.encode())
    assert process.returncode == 0, errors.decode()
    return output.decode()


class Chain:
    def __init__(self, directory: Path, session: aiohttp.ClientSession) -> None:
        manifest = json.loads((directory / "devnet.json").read_text())
        self.directory = directory
        self.chain_id: str = manifest["chain_id"]
        self.urls: dict[str, str] = {node["name"]: node["api_url"] for node in manifest["nodes"]}
        self._session = session

    async def run_command(self, *arguments: object, input_text: str = "") -> str:
        options = ("--devnet", self.directory, "--url", self.urls["p0"])
        return await run_meterchain(*arguments, *options, input_text=input_text)

    async def request_json(self, path: str, body: object = None) -> Any:
        method = "GET" if body is None else "POST"
        async with self._session.request(method, self.urls["p0"] + path, json=body) as response:
            assert response.ok, await response.text()
            return await response.json()

    async def get_height(self) -> int:
        return int((await self.request_json("/v1/status"))["final_height"])

    async def submit_copy(self, copy: bytes) -> dict[str, Any]:
        """Sends the bytes until they are final or expired, and returns that result."""
        body = {"transactions": [base64.b64encode(copy).decode()]}
        async with asyncio.timeout(TIMEOUT):
            while True:
                [result] = (await self.request_json("/v1/transactions?wait=final", body))["results"]
                if result["status"] in ("final", "expired"):
                    return dict(result)
                assert result.get("error", {}).get("retryable", True), result

    async def wait_for_outcome(self, transaction_id: str) -> dict[str, Any]:
        async with asyncio.timeout(TIMEOUT):
            while True:
                path = f"/v1/transactions/{transaction_id}?wait=final&timeout_ms=1000"
                result: dict[str, Any] = await self.request_json(path)
                if result["status"] in ("final", "expired"):
                    return result

    async def send_call(self, sender: str, call: dict[str, Any]) -> dict[str, Any]:
        """Returns the receipt of the executed call."""
        line = json.dumps({"sender": sender, "max_cpu_us": 100_000} | call)
        signed = json.loads(await self.run_command("tx", "sign", input_text=line))
        result = await self.submit_copy(base64.b64decode(signed["transaction"]))
        assert result["receipt"]["outcome"] == "executed"
        return dict(result["receipt"])

    async def get_spent_coins(self, account: str) -> int:
        """Counts the blocks up to the next one, which the producer has then applied."""
        headers = {"Meterchain-Min-Height": str(await self.get_height() + 1)}
        url = f"{self.urls['p0']}/v1/contracts/arcade/tables/balances/rows/{account}"
        async with asyncio.timeout(TIMEOUT):
            while True:
                async with self._session.get(url, headers=headers) as response:
                    if response.status != 503:
                        return INITIAL_BALANCE - int((await response.json())["value"])
