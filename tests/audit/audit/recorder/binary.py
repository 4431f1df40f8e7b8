"""Runs the `meterchain` binary that the environment variable METERCHAIN names."""

import json
import os
import subprocess
import threading
from pathlib import Path

from audit.record import Json


class AuditError(Exception):
    """The audit cannot continue."""


def build_command(*arguments: object) -> list[str]:
    return [os.environ.get("METERCHAIN", "meterchain"), *map(str, arguments)]


def run_meterchain(*arguments: object, stdin_text: str | None = None) -> str:
    """Returns the command's stdout."""
    command = build_command(*arguments)
    # Nodes inherit Python's ignored SIGXFSZ, so a file size limit fails their writes.
    result = subprocess.run(
        command, input=stdin_text, capture_output=True, text=True, restore_signals=False
    )
    if result.returncode != 0:
        output = (result.stdout + result.stderr)[-4000:]
        raise AuditError(f"{' '.join(command)} exited with code {result.returncode}: {output}")
    return result.stdout


class Signer:
    """One `meterchain tx sign` process, shared by all threads."""

    def __init__(self, devnet_directory: Path, *options: object) -> None:
        command = build_command("tx", "sign", "--devnet", devnet_directory, *options)
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.lock = threading.Lock()

    def sign_transaction(self, fields: Json) -> Json:
        """Returns `{id, transaction}`."""
        assert self.process.stdout is not None
        with self.lock:
            print(json.dumps(fields), file=self.process.stdin, flush=True)
            line = self.process.stdout.readline()
        if not line:
            raise AuditError(f"tx sign exited on {fields}")
        return json.loads(line)

    def close(self) -> None:
        self.process.communicate()
