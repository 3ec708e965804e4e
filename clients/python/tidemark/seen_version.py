"""Keeps one collection's versions from going backwards."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any

from .types import Json


class SeenVersion:
    """
    The newest version seen, which a search carries. After a create or drop, a search carries none
    and is confirmed by the coordinators, so that it cannot land on a dropped predecessor.
    """

    def __init__(self, lock: Callable[[], AbstractContextManager[Any]]) -> None:
        self.newest = 0
        self._doubt: object | None = None
        self._lock = lock

    def redefined(self) -> None:
        with self._lock():
            self._doubt = object()

    def search(self, asked: int, later_page: bool, send: Callable[[int], Json]) -> Json:
        """Only a node knows if a later page is pinned, and so says nothing of what is current."""
        with self._lock():
            before, doubt = self.newest, self._doubt
        floor = asked if doubt and not asked else max(asked, before)
        answer = send(floor)
        with self._lock():
            if floor == 0 and not later_page:
                if self._doubt is doubt:
                    self._doubt = None
                if answer["version"] < before:
                    self.newest = 0  # Only a cluster that was made anew confirms an older one.
            self.newest = max(self.newest, answer["version"])
        return answer
