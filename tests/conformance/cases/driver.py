"""Runs one client in a process of its own.

A driver gets the client's options as its argument. Each line of its input is a request
`{id, operation, ...}`, which it runs concurrently with the others. It answers with the line
`{id, result}` or `{id, error: {kind, code, message, transaction?, is_final?}}`.
"""

import asyncio
import itertools
import json
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

BUILD_DIRECTORY = Path(os.environ["CONFORMANCE_DIRECTORY"])
COMMANDS = {
    "typescript": ["node", str(BUILD_DIRECTORY / "driver.mjs")],
    "python": [sys.executable, str(BUILD_DIRECTORY / "python_driver.py")],
    "csharp": ["dotnet", str(BUILD_DIRECTORY / "csharp/Driver.dll")],
}
# Ends a case that hangs. No case measures speed.
TIMEOUT = 90


async def wait_until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(TIMEOUT):
        while not condition():
            await asyncio.sleep(0.01)


class ClientError(Exception):
    def __init__(self, fields: dict[str, Any]) -> None:
        super().__init__(fields)
        self.kind: str = fields["kind"]
        self.code: str = fields["code"]
        self.fields = fields


class Driver:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self._process = process
        self._ids = itertools.count()
        self._answers: dict[int, asyncio.Future[dict[str, Any]]] = {}
        self._reader = asyncio.create_task(self._read_answers())

    @classmethod
    async def start(cls, language: str, options: dict[str, object]) -> Self:
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            *COMMANDS[language], json.dumps(options), stdin=pipe, stdout=pipe, limit=1 << 24
        )
        return cls(process)

    async def kill(self) -> None:
        if self._process.returncode is None:
            self._process.kill()
        await self._reader
        await self._process.wait()

    async def run(self, operation: str, **fields: object) -> Any:
        """Returns the operation's result, or raises its `ClientError`."""
        assert self._process.stdin
        request_id = next(self._ids)
        future = self._answers[request_id] = asyncio.get_running_loop().create_future()
        request = {"id": request_id, "operation": operation} | fields
        self._process.stdin.write(json.dumps(request).encode() + b"\n")
        async with asyncio.timeout(TIMEOUT):
            answer = await future
        if "error" in answer:
            raise ClientError(answer["error"])
        return answer["result"]

    async def expect_error(self, operation: str, **fields: object) -> ClientError:
        try:
            result = await self.run(operation, **fields)
        except ClientError as error:
            return error
        raise AssertionError(f"expected {operation} to fail, got {result}")

    async def _read_answers(self) -> None:
        assert self._process.stdout
        async for line in self._process.stdout:
            answer = json.loads(line)
            if not (future := self._answers.pop(answer["id"])).done():
                future.set_result(answer)
        for future in self._answers.values():
            if not future.done():
                future.set_exception(EOFError("the driver has exited"))
