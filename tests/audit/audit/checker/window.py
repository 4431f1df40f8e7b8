"""The usage window of docs/reference/billing.md, in arbitrary-precision integers."""

from bisect import bisect_left
from dataclasses import dataclass

WINDOW_SLOTS = 172_800
PRECISION = 1_000


def divide_rounding_up(dividend: int, divisor: int) -> int:
    return -(-dividend // divisor)


@dataclass(slots=True)
class Window:
    allowance_us: int
    scaled_usage: int
    last_charged_slot: int

    def get_decayed_usage(self, slot: int) -> int:
        remaining_slots = max(0, WINDOW_SLOTS - (slot - self.last_charged_slot))
        return self.scaled_usage * remaining_slots // WINDOW_SLOTS

    def get_used_us(self, slot: int) -> int:
        return divide_rounding_up(self.get_decayed_usage(slot), PRECISION)

    def get_available_us(self, slot: int) -> int:
        return max(0, self.allowance_us - self.get_used_us(slot))

    def find_retry_slot(self, slot: int, required_us: int) -> int | None:
        """Returns the first slot from `slot` in which `required_us` is available."""
        if required_us > self.allowance_us:
            return None
        slots = range(slot, slot + WINDOW_SLOTS + 1)
        return slots[bisect_left(slots, required_us, key=self.get_available_us)]

    def charge_bill(self, slot: int, bill_us: int) -> None:
        self.scaled_usage = self.get_decayed_usage(slot) + bill_us * PRECISION
        self.last_charged_slot = slot
