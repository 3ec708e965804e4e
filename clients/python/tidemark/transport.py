"""Sends each call to one node after another, until it is answered or its time is up."""

import contextlib
import http.client
import json
import random
import re
import socket
import ssl
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from urllib.parse import urlsplit

from .retry_budget import RetryBudget
from .types import Json

IDEMPOTENCY_KEY = "Idempotency-Key"
WRITE_TOKEN = "Tidemark-Write-Token"
_AVOID_S = 2.0
_LONGEST_PAUSE_S = 1.0
_PROMPT_RETRIES = 2
#: After a cut TCP may leave a connection silent for as long again, where a fresh one gets through.
_UNACKNOWLEDGED_S = 2.5
#: How long a call that is given up waits for its fence. The next call waits for the rest.
_FENCE_AT_ONCE_S = 1.0
_KEYS_PER_FENCE = 1_000
_COLLECTION = re.compile("/v1/collections/[^/]+")


class TidemarkError(Exception):
    """A call that failed. If it is `retryable`, the same call may succeed later."""

    def __init__(self, code: str, message: str, retryable: bool) -> None:
        super().__init__(message)
        self.code = code
        self.retryable = retryable


@dataclass
class Call:
    """One request, which is safe to repeat."""

    method: str
    path: str
    body: bytes | None
    headers: dict[str, str]
    timeout_s: float
    #: How long the first attempt may take. Each later one gets twice as long as the last.
    patience_s: float


class Transport:
    def __init__(self, urls: Sequence[str], context: ssl.SSLContext | None) -> None:
        if not urls or any(urlsplit(url).scheme not in ("http", "https") for url in urls):
            raise ValueError("give one or more URLs such as http://127.0.0.1:7400")
        self._urls = [url.rstrip("/") for url in urls]
        self._context = context
        self._avoided_until: dict[str, float] = {}
        self._idle: dict[str, list[http.client.HTTPConnection]] = {url: [] for url in self._urls}
        #: By a collection's path, the keys of calls that were given up and have yet to be fenced.
        self._given_up: dict[str, dict[object, str]] = {}
        self._retries: dict[str, RetryBudget] = {}
        self._lock = threading.Lock()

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
        retries = self._retries.setdefault(collection[0], RetryBudget())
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
        with self._lock:
            self._given_up.setdefault(collection, {})[object()] = call.headers[IDEMPOTENCY_KEY]
        with contextlib.suppress(TidemarkError):
            self._fence(collection, call, time.monotonic() + min(_FENCE_AT_ONCE_S, call.timeout_s))

    def _fence(self, collection: str, like: Call, deadline: float) -> None:
        while True:
            with self._lock:
                some = list(self._given_up.get(collection, {}).items())[:_KEYS_PER_FENCE]
            if not some:
                return
            body = json.dumps({"keys": [key for _, key in some]}).encode()
            headers = {
                k: v for k, v in like.headers.items() if k not in (IDEMPOTENCY_KEY, WRITE_TOKEN)
            }
            fence = Call("POST", collection + "/fence", body, headers, like.timeout_s, 0.5)
            self._attempts(fence, deadline)
            with self._lock:
                for each, _ in some:
                    self._given_up[collection].pop(each, None)

    def _attempts(self, call: Call, deadline: float, retries: RetryBudget | None = None) -> Json:
        failure = TidemarkError("timeout", f"no node answered in {call.timeout_s} s", True)
        failures = 0
        in_doubt = False
        while (left := deadline - time.monotonic()) > 0:
            reply = self._once(call, min(left, call.patience_s * 2**failures))
            error = reply.get("error")
            if error is None:
                return reply
            if "write_token" in error:
                if error["code"] == "expired_token" and in_doubt:
                    message = "the cluster can no longer tell whether an earlier attempt was saved"
                    raise TidemarkError("unavailable", message, True)
                call.headers[WRITE_TOKEN] = error["write_token"]
                in_doubt = False
                continue
            failure = TidemarkError(error["code"], error["message"], error["retryable"])
            if not failure.retryable:
                break
            in_doubt = True
            time.sleep(min(0.005 * 2**failures, _LONGEST_PAUSE_S) * random.uniform(0.5, 1))
            failures = min(failures + 1, 20)
            full = failure.code in ("overloaded", "backlog", "over_quota")
            if retries is not None and (full or failures > _PROMPT_RETRIES):
                retries.await_turn(deadline)
        raise failure

    def close(self) -> None:
        with self._lock:
            for connections in self._idle.values():
                while connections:
                    connections.pop().close()

    def _once(self, call: Call, timeout_s: float) -> Json:
        now = time.monotonic()
        url = random.choice(
            [u for u in self._urls if self._avoided_until.get(u, 0) <= now] or self._urls
        )
        connection = self._connection(url)
        try:
            sock = connection.sock or _connect(connection, min(timeout_s, _UNACKNOWLEDGED_S))
            sock.settimeout(timeout_s)
            connection.request(call.method, urlsplit(url).path + call.path, call.body, call.headers)
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as cause:
            # Hanging up also tells the node to drop the attempt.
            connection.close()
            self._avoided_until[url] = time.monotonic() + _AVOID_S
            return _error("unavailable", f"cannot reach {url}: {cause!r}", True)
        with self._lock:
            self._idle[url].append(connection)
        if response.status < 300 and WRITE_TOKEN in call.headers:
            call.headers[WRITE_TOKEN] = response.getheader(WRITE_TOKEN, "none")
        return _reply(url, response.status, body)

    def _connection(self, url: str) -> http.client.HTTPConnection:
        with self._lock:
            if self._idle[url]:
                return self._idle[url].pop()
        parts = urlsplit(url)
        if parts.scheme == "https":
            return http.client.HTTPSConnection(parts.netloc, context=self._context)
        return http.client.HTTPConnection(parts.netloc)


def _connect(connection: http.client.HTTPConnection, timeout_s: float) -> socket.socket:
    connection.timeout = timeout_s
    connection.connect()
    sock = connection.sock
    assert sock is not None
    if hasattr(socket, "TCP_USER_TIMEOUT"):  # Only Linux has it.
        limit_ms = int(_UNACKNOWLEDGED_S * 1000)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, limit_ms)
    return sock


def _reply(url: str, status: int, body: bytes) -> Json:
    try:
        reply = json.loads(body)
    except ValueError:
        reply = None
    if isinstance(reply, dict) and (status < 300 or isinstance(reply.get("error"), dict)):
        return reply
    # A proxy answered in the node's place.
    passing = status in (429, 502, 503, 504)
    message = f"{url} answered {status}, and not with Tidemark's JSON"
    return _error("unavailable" if passing else "internal", message, passing)


def _error(code: str, message: str, retryable: bool) -> Json:
    return {"error": {"code": code, "message": message, "retryable": retryable}}
