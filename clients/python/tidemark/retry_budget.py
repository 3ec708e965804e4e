"""Keeps refused calls from multiplying an overload."""

import threading
import time

_BURST = 10
#: More than one, so that a line of waiting calls drains ever faster.
_RETRIES_PER_SUCCESS = 2
_PROBE_S = 0.5


class RetryBudget:
    """
    Paces the retries of one collection's changing calls by its successes. While nothing succeeds,
    one call at a time probes.
    """

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._credit = _BURST
        self._probe_at = 0.0

    def succeeded(self) -> None:
        with self._changed:
            self._credit = min(self._credit + _RETRIES_PER_SUCCESS, _BURST)
            self._changed.notify(_RETRIES_PER_SUCCESS)

    def await_turn(self, deadline: float) -> None:
        """Returns when the caller may retry, or at its deadline."""
        with self._changed:
            while (now := time.monotonic()) < deadline:
                if self._credit > 0 or now >= self._probe_at:
                    self._credit = max(self._credit - 1, 0)
                    self._probe_at = now + _PROBE_S
                    return
                self._changed.wait(min(deadline, self._probe_at) - now)
