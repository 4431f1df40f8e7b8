"""An outbox has one owner and keeps its records, whatever else its process does."""

import asyncio
import sys
from pathlib import Path

import pytest

from .conftest import Case
from .driver import BUILD_DIRECTORY, TIMEOUT

PYTHON = pytest.mark.parametrize("language", ["python"])
CSHARP = pytest.mark.parametrize("language", ["csharp"])
# Each scenario continues this program, and ends without closing its client.
PROGRAM = """
import asyncio, os, shutil, subprocess, sys, threading
from arcade import ArcadeContract
from meterchain import Client, MeterchainError

url, path, player = sys.argv[1:]
client = Client(url, outbox_file=path, retry_timeout=60, response_timeout=20)

async def leave_pending(amount):
    try:
        transfer = ArcadeContract().transfer(to="player0", amount=amount)
        signed = await client.sign_calls(await client.get_devnet_signer(player), [transfer])
        await client.submit_transaction(signed, timeout=0.1)
    except MeterchainError as error:
        print(error.code, flush=True)

def send(amount):
    asyncio.run(leave_pending(amount))

def run_child(function, end):
    if os.fork() == 0:
        function()
        end(0)
    assert os.wait()[1] == 0

def open_second_client():
    program = f"import meterchain; meterchain.Client({url!r}, outbox_file={path!r})"
    errors = subprocess.run([sys.executable, "-c", program], capture_output=True).stderr
    print("refused" if b"MeterchainError" in errors else "opened", flush=True)
"""
SCENARIOS = {
    "child_exits": ("run_child(lambda: None, sys.exit); send(1)", ["unknown_outcome"]),
    "child_exits_after_use": (
        "send(1); run_child(lambda: None, sys.exit); send(2); open_second_client()",
        ["unknown_outcome", "unknown_outcome", "refused"],
    ),
    "workers_in_turn": (
        "run_child(lambda: send(1), os._exit); run_child(lambda: send(2), os._exit); send(3)",
        ["unknown_outcome"] * 3,
    ),
    "worker_beside_owner": (
        "send(1); run_child(lambda: send(2), sys.exit); send(3)",
        ["unknown_outcome", "storage_failed", "unknown_outcome"],
    ),
    "backup": (
        "shutil.copytree(os.path.dirname(path), path + '.copy', ignore=lambda *_: ['outbox.copy'])"
        "; open_second_client(); send(1)",
        ["refused", "unknown_outcome"],
    ),
    "failed_sync": (
        "import sqlite3; file = client._outbox._file; execute = file._database.execute\n"
        "class Database:\n"
        "    def execute(self, *arguments):\n"
        "        execute(*arguments)\n"
        "        error = sqlite3.OperationalError('disk I/O error')\n"
        "        error.sqlite_errorname = 'SQLITE_IOERR_FSYNC'\n"
        "        raise error\n"
        "database, file._database = file._database, Database(); send(1)",
        ["unknown_outcome"],
    ),
    "other_thread": (
        "thread = threading.Thread(target=send, args=[1]); thread.start(); thread.join()",
        ["unknown_outcome"],
    ),
}


async def start_process(*arguments: object) -> asyncio.subprocess.Process:
    pipe = asyncio.subprocess.PIPE
    return await asyncio.create_subprocess_exec(
        *map(str, arguments), stdin=pipe, stdout=pipe, cwd=BUILD_DIRECTORY
    )


@PYTHON
@pytest.mark.parametrize("scenario", SCENARIOS)
async def test_pending_calls_survive(case: Case, tmp_path: Path, scenario: str) -> None:
    proxy, outbox = await case.start_proxy(), tmp_path / "outbox"
    proxy.fault = "drop"
    statements, expected = SCENARIOS[scenario]
    program = f"{PROGRAM}\n{statements}\nos._exit(0)"
    process = await start_process(sys.executable, "-c", program, proxy.url, outbox, case.player)
    output, _ = await asyncio.wait_for(process.communicate(), TIMEOUT)
    assert output.decode().split() == expected
    client = await case.start_client(outbox=str(outbox))
    assert len(await client.run("list_pending")) == expected.count("unknown_outcome")


@CSHARP
async def test_refused_client_changes_no_lock_on_mono(language: str, tmp_path: Path) -> None:
    """Unity runs Mono, whose locks differ from those of .NET."""
    program = BUILD_DIRECTORY / "mono/OpenClients.exe"
    first, second = [await start_process("mono", program, tmp_path) for _ in range(2)]

    async def open_client(process: asyncio.subprocess.Process) -> str:
        assert process.stdin and process.stdout
        process.stdin.write(b"\n")
        return (await asyncio.wait_for(process.stdout.readline(), TIMEOUT)).decode().strip()

    try:
        outcomes = [await open_client(process) for process in (first, first, second)]
    finally:
        first.kill()
        await first.wait()
    try:
        outcomes.append(await open_client(second))
    finally:
        second.kill()
        await second.wait()
    assert outcomes == ["opened", "storage_failed", "storage_failed", "opened"]
