"""Creates an account whose keys keep changing, and a contract whose code does."""

import json
from pathlib import Path

from audit.record import PROBE_ACTION
from audit.recorder.binary import Signer, run_meterchain

KEY_COUNT = 3


def encode_vector(content: bytes) -> bytes:
    """Prefixes `content` with its length as a LEB128 of two bytes."""
    return bytes([len(content) % 128 + 128, len(content) // 128]) + content


def encode_custom_section(name: str, content: bytes) -> bytes:
    return b"\0" + encode_vector(encode_vector(name.encode()) + content)


def build_probe_module(version: bytes) -> bytes:
    """Returns WebAssembly that ends with the 8 bytes of `version`, which its action returns."""
    action = {"name": PROBE_ACTION, "args": [], "returns": "u64"}
    abi = {"version": 1, "actions": [action], "tables": [], "events": [], "errors": []}
    import_name = encode_vector(b"meterchain") + encode_vector(b"set_return_value")
    sections = {
        1: bytes.fromhex("02 60027f7f00 600000"),  # types (i32, i32) -> () and () -> ()
        2: b"\1" + import_name + b"\0\0",  # imports
        3: b"\1\1",  # functions
        5: b"\1\0\1",  # a memory of one page
        7: b"\1" + encode_vector(PROBE_ACTION.encode()) + b"\0\1",  # exports
        10: b"\1" + encode_vector(bytes.fromhex("00 4100 4108 1000 0b")),  # set_return_value(0, 8)
        11: bytes.fromhex("01 00 41000b") + encode_vector(version),  # data at offset 0
    }
    module = b"\0asm\1\0\0\0" + encode_custom_section("meterchain.abi", json.dumps(abi).encode())
    return module + b"".join(
        bytes([section_id]) + encode_vector(content) for section_id, content in sections.items()
    )


class MutableAccounts:
    """`signers` holds one signer for each public key that `key_account` can get."""

    def __init__(self, devnet_directory: Path, output_directory: Path, prefix: str) -> None:
        self.key_account, self.contract = f"{prefix}.keys", f"{prefix}.code"
        key_paths = [output_directory / f"probe{index}.key" for index in range(KEY_COUNT)]
        public_keys = [run_meterchain("key", "generate", path).strip() for path in key_paths]
        run_meterchain(
            "account",
            "create",
            self.key_account,
            f"--allowance-us={10**12}",
            f"--public-key={public_keys[0]}",
            f"--devnet={devnet_directory}",
        )
        module_path = output_directory / "probe.wasm"
        module_path.write_bytes(build_probe_module(bytes(8)))
        run_meterchain(
            "contract",
            "deploy",
            f"--module={module_path}",
            f"--account={self.contract}",
            f"--devnet={devnet_directory}",
        )
        self.signers = {
            public_key: Signer(devnet_directory, "--key-file", path)
            for public_key, path in zip(public_keys, key_paths, strict=True)
        }

    def close(self) -> None:
        for signer in self.signers.values():
            signer.close()
