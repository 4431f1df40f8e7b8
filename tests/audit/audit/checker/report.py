"""The promises, and the result of checking them."""

from collections import Counter, defaultdict
from enum import StrEnum

from audit.record import Json

MAX_MESSAGES_PER_PROMISE = 10


class Promise(StrEnum):
    """Each value is an identifier in docs/reference/guarantees.md."""

    DURABILITY = "P1"
    AGREEMENT = "P2"
    RECORDED_INPUTS = "P3"
    OVERFLOW = "P4"
    REFUSALS = "P5"
    EXACT_WINDOWS = "G1"
    SINGLE_CHARGE = "G2"
    PENDING_BILLS = "G3"
    TRANSACTION_STATUS = "G4"
    FRESHNESS = "G5"
    BOUNDED_BILLS = "G6"
    DRAWS = "G7"
    VALID_BLOCKS = "G8"
    RECOVERY = "G9"
    STALENESS = "G10"
    RECONFIGURATION = "G11"
    SPONSORS = "G12"
    ROLES = "G13"
    OWED_CALLS = "G14"
    FEEDS = "G15"
    HISTORY = "G16"
    SCHEDULED_CALLS = "G17"
    DEFERRED_DRAWS = "G18"


class Report:
    def __init__(self) -> None:
        self.check_counts: Counter[Promise] = Counter()
        self.violation_counts: Counter[Promise] = Counter()
        self.messages: defaultdict[Promise, list[str]] = defaultdict(list)
        self.coverage: Counter[str] = Counter()

    def require(self, promise: Promise, condition: bool, template: str, *values: object) -> None:
        """Counts one check. `template` is formatted with `values` only if `condition` is false."""
        self.check_counts[promise] += 1
        if not condition:
            self.violation_counts[promise] += 1
            if len(self.messages[promise]) < MAX_MESSAGES_PER_PROMISE:
                self.messages[promise].append(template.format(*values))

    def require_equal(
        self, promise: Promise, actual: object, expected: object, template: str, *values: object
    ) -> None:
        template += " is {}, expected {}"
        self.require(promise, actual == expected, template, *values, actual, expected)

    def require_fields(
        self, promise: Promise, actual: Json, expected: dict[str, Json], subject: str
    ) -> None:
        """Compares the fields named in `expected`. An integer may be given as a decimal string."""
        for name, value in expected.items():
            actual_text = str(actual.get(name, "absent"))
            self.require_equal(promise, actual_text, str(value), "{}: {}", subject, name)

    def get_unchecked_promises(self) -> list[Promise]:
        return [promise for promise in Promise if not self.check_counts[promise]]

    def has_passed(self) -> bool:
        """A record that never exercised a promise does not pass."""
        return not self.violation_counts and not self.get_unchecked_promises()

    def to_json(self) -> Json:
        return {
            "passed": self.has_passed(),
            "promises": {
                promise: {
                    "check_count": self.check_counts[promise],
                    "violation_count": self.violation_counts[promise],
                    "violations": self.messages.get(promise, []),
                }
                for promise in Promise
            },
            "coverage": dict(sorted(self.coverage.items())),
        }

    def format_text(self) -> str:
        lines = [f"{count:>12,}  {name}" for name, count in sorted(self.coverage.items())]
        for promise in Promise:
            lines.append(
                f"{promise:<4}{promise.name.lower():<20}{self.check_counts[promise]:>12,} checks"
                f"{self.violation_counts[promise]:>8,} violations"
            )
            lines.extend(f"     {message}" for message in self.messages.get(promise, []))
        lines.append("The audit passed." if self.has_passed() else "The audit FAILED.")
        return "\n".join(lines)
