"""One call, from its first attempt to its answer or deadline."""

import http.client
import queue
import random
import threading
import time
from dataclasses import dataclass

from .connections import Connections, Exchange, Response
from .errors import TidemarkError, TokenRefusal, read_reply
from .nodes import CLUSTER, WRONG_CLUSTER, Nodes
from .retry_budget import RetryBudget
from .types import Json

WRITE_TOKEN = "Tidemark-Write-Token"
_LONGEST_PAUSE_S = 1.0
_PROMPT_RETRIES = 2
_FOR_ALL_ATTEMPTS = ("bad_request", "conflict", "too_large", "not_found", "internal")


@dataclass
class Call:
    """One request, which is safe to repeat."""

    method: str
    path: str
    body: bytes | None
    headers: dict[str, str]
    timeout_s: float
    #: How long until a second attempt starts beside the first. Each later one waits twice as long.
    patience_s: float


class Attempts:
    """The first attempt is always left to run, in case the call is only slow."""

    def __init__(self, call: Call, deadline: float, nodes: Nodes, connections: Connections) -> None:
        self._call = call
        self._deadline = deadline
        self._nodes = nodes
        self._connections = connections
        #: Oldest first, each with the cluster that it named.
        self._running: dict[Exchange, str | None] = {}
        #: Those with the present write token that a node of the cluster may have got.
        self._borne: set[Exchange] = set()
        self._outcomes: queue.SimpleQueue[tuple[Exchange, Response | Exception]]
        self._outcomes = queue.SimpleQueue()

    def run(self, retries: RetryBudget | None = None) -> Json:
        try:
            return self._until_answered(retries)
        finally:
            self._hang_up(keep=0)

    def _until_answered(self, retries: RetryBudget | None) -> Json:
        call = self._call
        failure = TidemarkError("timeout", f"no node answered in {call.timeout_s} s", True)
        failures = 0
        patience_s = call.patience_s
        while (left := self._deadline - time.monotonic()) > 0:
            self._start(left)
            ended = self._await(min(left, patience_s))
            if ended is None:
                patience_s *= 2
                for silent in self._running:
                    self._nodes.avoid(silent.url)
                continue
            reply = self._read(*ended)
            if not isinstance(reply, TidemarkError):
                return reply
            if isinstance(reply, TokenRefusal):
                self._renew(reply)
                continue
            if not reply.retryable:
                raise self._conclude(reply)
            failure = reply
            time.sleep(min(0.005 * 2**failures, _LONGEST_PAUSE_S) * random.uniform(0.5, 1))
            failures = min(failures + 1, 20)
            full = failure.code in ("overloaded", "backlog", "over_quota")
            if retries is not None and (full or failures > _PROMPT_RETRIES):
                retries.await_turn(self._deadline)
        raise failure

    def _start(self, limit_s: float) -> None:
        self._hang_up(keep=1)
        call, named = self._call, self._nodes.cluster
        url = self._nodes.choose([each.url for each in self._running])
        exchange = Exchange(url, self._connections)
        headers = call.headers | ({} if named is None else {CLUSTER: named})

        def send() -> None:
            outcome: Response | Exception
            try:
                outcome = exchange.run(call.method, call.path, call.body, headers, limit_s)
            except Exception as failure:
                outcome = failure
            self._outcomes.put((exchange, outcome))

        self._running[exchange] = named
        self._borne.add(exchange)
        threading.Thread(target=send, daemon=True).start()

    def _await(self, limit_s: float) -> tuple[Exchange, Response | Exception] | None:
        until = time.monotonic() + limit_s
        try:
            while True:
                ended = self._outcomes.get(timeout=max(0, until - time.monotonic()))
                if ended[0] in self._running:
                    return ended
        except queue.Empty:
            return None

    def _read(self, exchange: Exchange, outcome: Response | Exception) -> Json | TidemarkError:
        url, named = exchange.url, self._running.pop(exchange)
        if isinstance(outcome, (OSError, http.client.HTTPException)):
            self._nodes.avoid(url)
            if not exchange.sent:
                self._borne.remove(exchange)
            return TidemarkError("unavailable", f"cannot reach {url}: {outcome!r}", True)
        if isinstance(outcome, Exception):
            raise outcome
        if outcome.status == WRONG_CLUSTER:
            self._nodes.avoid(url)
            self._borne.remove(exchange)
            return TidemarkError("unavailable", f"{url} has passed to another cluster", True)
        self._nodes.answered(named, outcome.headers[CLUSTER])
        if outcome.status < 300 and WRITE_TOKEN in self._call.headers:
            self._call.headers[WRITE_TOKEN] = outcome.headers.get(WRITE_TOKEN, "none")
        return read_reply(url, outcome.status, outcome.body)

    def _conclude(self, last: TidemarkError) -> TidemarkError:
        """One node may lack the bearer token while another has the write in hand."""
        alone = len(self._borne) <= 1 or self._call.headers.get(WRITE_TOKEN, "none") == "none"
        if alone or last.code in _FOR_ALL_ATTEMPTS:
            return last
        return TidemarkError("unavailable", f"{last}; an earlier attempt has had no answer", True)

    def _renew(self, refusal: TokenRefusal) -> None:
        if refusal.code == "expired_token" and len(self._borne) > 1:
            message = "the cluster can no longer tell whether an earlier attempt was saved"
            raise TidemarkError("unavailable", message, True)
        self._hang_up(keep=0)
        self._borne.clear()
        self._call.headers[WRITE_TOKEN] = refusal.fresh

    def _hang_up(self, keep: int) -> None:
        for exchange in list(self._running)[keep:]:
            del self._running[exchange]
            exchange.hang_up()
