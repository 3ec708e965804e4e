"""The addresses that a client was given: which cluster they are, and which to ask next."""

import random
import time
from collections.abc import Collection, Sequence
from urllib.parse import urlsplit

CLUSTER = "Tidemark-Cluster"
WRONG_CLUSTER = 421
_AVOID_S = 2.0


class Nodes:
    """An address may pass to another cluster, so each request names the one that answered first."""

    def __init__(self, urls: Sequence[str]) -> None:
        if not urls or not all(map(_is_url, urls)):
            raise ValueError("give one or more URLs such as http://127.0.0.1:7400")
        self.cluster: str | None = None
        self._urls = list(dict.fromkeys(url.rstrip("/") for url in urls))
        self._avoided_until: dict[str, float] = {}

    def choose(self, busy: Collection[str]) -> str:
        now = time.monotonic()
        free = [url for url in self._urls if url not in busy]
        healthy = [url for url in free if self._avoided_until.get(url, 0) <= now]
        return random.choice(healthy or free or self._urls)

    def answered(self, named: str | None, cluster: str | None) -> None:
        if cluster is not None and named == self.cluster:
            self.cluster = cluster

    def avoid(self, url: str) -> None:
        self._avoided_until[url] = time.monotonic() + _AVOID_S


def _is_url(url: object) -> bool:
    return isinstance(url, str) and urlsplit(url).scheme in ("http", "https")
