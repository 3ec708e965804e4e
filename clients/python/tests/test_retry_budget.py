"""The pacing of retries."""

import time
import unittest

from tidemark.retry_budget import RetryBudget


def turns(budget: RetryBudget) -> int:
    """How many retries it allows before the next probe is due."""
    deadline, given = time.monotonic() + 0.1, 0
    while True:
        budget.await_turn(deadline)
        if time.monotonic() >= deadline:
            return given
        given += 1


class RetryBudgetTest(unittest.TestCase):
    def test_allows_a_burst_and_then_two_for_each_success(self) -> None:
        budget = RetryBudget()
        self.assertEqual(turns(budget), 10)
        budget.succeeded()
        self.assertEqual(turns(budget), 2)
