"""The result of a transaction or a simulation."""

from dataclasses import dataclass, field
from typing import Any, Literal, Self


@dataclass(frozen=True)
class Receipt:
    """The common fields of a receipt. `json` has all of them, as the API describes."""

    id: str
    height: int
    outcome: Literal["executed", "failed", "rejected"]
    error_name: str | None
    """The name of the contract's error, or else the API's `error_code`."""
    charged_us: int
    failed_calls: list[dict[str, Any]]
    """The calls after a draw, such as payouts, that had no effect although the action stands."""
    json: dict[str, Any] = field(repr=False)

    @classmethod
    def from_json(cls, json: dict[str, Any]) -> Self:
        return cls(
            json["id"],
            json["height"],
            json["outcome"],
            json.get("error_details", {}).get("name") or json["error_code"],
            json["charged_us"],
            json.get("failed_calls", []),
            json,
        )

    def list_calls(self) -> list[dict[str, Any]]:
        """Returns each call's `contract`, `action`, `args` and `return_value`, in order."""
        return [*self.json.get("leading_calls", []), self.json]
