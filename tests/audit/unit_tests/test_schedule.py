"""The model of the leader schedule."""

import unittest
from itertools import pairwise
from types import SimpleNamespace
from typing import cast

from audit.checker.formats import Header
from audit.checker.schedule import ScheduleModel


def apply_views(views: list[int], protocol_version: int) -> list[tuple[int, bool]]:
    """Returns each later block's leader among 7 producers, and whether it changed the record."""
    headers = [
        cast(
            Header, SimpleNamespace(epoch=0, view=view, height=1, protocol_version=protocol_version)
        )
        for view in views
    ]
    model = ScheduleModel()
    return [
        (model.apply_header(header, parent, 7), model.is_changed)
        for parent, header in pairwise(headers)
    ]


class ScheduleTest(unittest.TestCase):
    def test_only_a_skipped_view_and_the_next_block_of_its_position_change_the_record(self) -> None:
        results = apply_views([3, 5, 6, 7, 8, 9, 10, 11, 12], 5)
        self.assertEqual([index for index, result in enumerate(results) if result[1]], [0, 6])

    def test_run_of_skipped_views_gets_at_most_f_substitutes_from_version_5_on(self) -> None:
        for version, expected in [(4, [0, 1, 2]), (5, [3, 4, 2])]:
            results = apply_views([6, 10, 11, 12, 13, 14, 15, 16], version)
            self.assertEqual([leader for leader, _ in results[-3:]], expected)
