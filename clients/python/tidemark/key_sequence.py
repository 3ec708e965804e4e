"""Idempotency keys that tell the cluster which receipts their writer no longer needs."""

import contextlib
import secrets
import threading
from collections.abc import Iterator


class KeySequence:
    """One writer's keys. Threads may share it, and processes must not."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._writer = secrets.token_hex(8)
        self._next = 0
        self._open: set[int] = set()

    @contextlib.contextmanager
    def key(self) -> Iterator[str]:
        """The key for all attempts of one call, which must not be sent after the block ends."""
        with self._lock:
            number = self._next
            self._next += 1
            self._open.add(number)
            key = f"tidemark-seq:{self._writer}:{number}:{min(self._open)}:{secrets.token_hex(8)}"
        try:
            yield key
        except Exception:
            # The cause may be that a clone of this process has run ahead under the old name.
            self._writer = secrets.token_hex(8)
            raise
        finally:
            with self._lock:
                self._open.remove(number)
