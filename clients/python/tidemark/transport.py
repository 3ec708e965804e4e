"""Sends calls, and fences those that it gives up."""

import contextlib
import json
import os
import re
import ssl
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

from .attempts import WRITE_TOKEN, Attempts, Call
from .connections import Connections
from .errors import TidemarkError
from .key_sequence import KeySequence
from .nodes import Nodes
from .retry_budget import RetryBudget
from .types import Json

IDEMPOTENCY_KEY = "Idempotency-Key"
#: How long a call that is given up waits for its fence. The next call waits for the rest.
_FENCE_AT_ONCE_S = 1.0
_KEYS_PER_FENCE = 1_000
_COLLECTION = re.compile("/v1/collections/[^/]+")


@dataclass
class _OfProcess:
    """
    What a forked child must not inherit. On its parent's sockets each would read the other's
    replies, each would end the other's numbered writes, and a lock may be held by a thread that the
    child does not have.
    """

    connections: Connections
    lock: threading.Lock = field(default_factory=threading.Lock)
    keys: KeySequence = field(default_factory=KeySequence)
    retries: dict[str, RetryBudget] = field(default_factory=dict)


class Transport:
    def __init__(self, urls: Sequence[str], context: ssl.SSLContext | None) -> None:
        self._nodes = Nodes(urls)
        self._context = context
        self._by_pid: dict[int, _OfProcess] = {}
        #: By a collection's path, the keys of calls that were given up and have yet to be fenced.
        self._given_up: dict[str, dict[object, str]] = {}

    def _own(self) -> _OfProcess:
        pid = os.getpid()
        if pid not in self._by_pid:
            self._by_pid.setdefault(pid, _OfProcess(Connections(self._context)))
            for ancestor in set(self._by_pid) - {pid}:
                if inherited := self._by_pid.pop(ancestor, None):
                    inherited.connections.close()
        return self._by_pid[pid]

    def lock(self) -> threading.Lock:
        return self._own().lock

    def keys(self) -> KeySequence:
        return self._own().keys

    def send(self, call: Call) -> Json:
        """
        Gives the reply. A call that has a write token is left with the newest one. An attempt that
        was given up could undo a later call, so that is sent only after its fence.
        """
        deadline = time.monotonic() + call.timeout_s
        collection = _COLLECTION.match(call.path)
        if collection is None or WRITE_TOKEN not in call.headers:
            return self._attempts(call, deadline)
        self._fence(collection[0], call, deadline)
        retries = self._own().retries.setdefault(collection[0], RetryBudget())
        try:
            reply = self._attempts(call, deadline, retries)
            retries.succeeded()
            return reply
        except BaseException as failure:
            final = isinstance(failure, TidemarkError) and not (
                failure.retryable or failure.code == "internal"
            )
            if not final and call.headers[WRITE_TOKEN] != "none":
                self._give_up(collection[0], call)
            raise

    def _give_up(self, collection: str, call: Call) -> None:
        with self.lock():
            self._given_up.setdefault(collection, {})[object()] = call.headers[IDEMPOTENCY_KEY]
        with contextlib.suppress(TidemarkError):
            self._fence(collection, call, time.monotonic() + min(_FENCE_AT_ONCE_S, call.timeout_s))

    def _fence(self, collection: str, like: Call, deadline: float) -> None:
        while True:
            with self.lock():
                some = list(self._given_up.get(collection, {}).items())[:_KEYS_PER_FENCE]
            if not some:
                return
            body = json.dumps({"keys": [key for _, key in some]}).encode()
            headers = {
                k: v for k, v in like.headers.items() if k not in (IDEMPOTENCY_KEY, WRITE_TOKEN)
            }
            fence = Call("POST", collection + "/fence", body, headers, like.timeout_s, 0.5)
            self._attempts(fence, deadline)
            with self.lock():
                for each, _ in some:
                    self._given_up[collection].pop(each, None)

    def _attempts(self, call: Call, deadline: float, retries: RetryBudget | None = None) -> Json:
        return Attempts(call, deadline, self._nodes, self._own().connections).run(retries)

    def close(self) -> None:
        self._own().connections.close()
