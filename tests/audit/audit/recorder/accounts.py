"""Creates accounts whose usage windows are at the limits of integer types."""

from dataclasses import dataclass
from pathlib import Path

from audit.recorder.binary import run_meterchain

MAX_CPU_US = 5_000
# usage x 172,800 x 1,000 exceeds i64 above 53,375,995,583 and u64 above 106,751,991,167.
BOUNDARY_VALUES_US = (
    2**32,
    53_375_995_583,
    53_375_995_584,
    106_751_991_167,
    106_751_991_168,
    10**12,
    2**53 + 1,
    2**63,
    2**64 - 1,
)


@dataclass
class ProbeAccounts:
    """Names of accounts that start with all, twice, and none of their allowance used."""

    exhausted: list[str]
    overdrawn: list[str]
    small: list[str]


def import_accounts(
    devnet_directory: Path, csv_path: Path, rows: list[tuple[str, int, int]]
) -> None:
    lines = (",".join(map(str, row)) + "\n" for row in rows)
    csv_path.write_text("name,allowance_us,used_us\n" + "".join(lines))
    run_meterchain("account", "import", csv_path, "--devnet", devnet_directory)


def create_probe_accounts(devnet_directory: Path, csv_path: Path, prefix: str) -> ProbeAccounts:
    rows = []
    accounts = ProbeAccounts([], [], [])
    for index, value_us in enumerate(BOUNDARY_VALUES_US):
        for names, group, allowance_us, used_us in (
            (accounts.exhausted, "exhausted", value_us, value_us),
            (accounts.overdrawn, "overdrawn", value_us // 2, value_us),
            (accounts.small, "small", MAX_CPU_US + 20 * index, 0),
        ):
            names.append(f"{prefix}.{group}{index}")
            rows.append((names[-1], allowance_us, used_us))
    import_accounts(devnet_directory, csv_path, rows)
    return accounts
