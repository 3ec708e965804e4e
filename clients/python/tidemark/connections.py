"""Keep-alive connections, and one request on one of them."""

import codecs
import contextlib
import http.client
import selectors
import socket
import ssl
import threading
import time
from collections.abc import Mapping
from dataclasses import dataclass
from email.message import Message
from urllib.parse import urlsplit

#: After a cut TCP may leave a connection silent for as long again, where a fresh one gets through.
_UNACKNOWLEDGED_S = 2.5
#: Well under the time after which a node or a load balancer closes an idle connection.
_MAX_IDLE_S = 30

# Python loads this codec at the first connection. A child that is forked meanwhile inherits it half
# loaded, and can never connect (test_transport.py).
codecs.lookup("idna")


class Connections:
    """The idle connections of one process."""

    def __init__(self, context: ssl.SSLContext | None) -> None:
        self._context = context
        self._idle: dict[str, list[tuple[http.client.HTTPConnection, float]]] = {}

    def take(self, url: str) -> http.client.HTTPConnection:
        """A request that failed on a connection that was already closed would seem in doubt."""
        with contextlib.suppress(LookupError):
            while True:
                connection, since = self._idle[url].pop()
                if time.time() - since < _MAX_IDLE_S and _is_open(connection):
                    return connection
                connection.close()
        parts = urlsplit(url)
        if parts.scheme == "https":
            return http.client.HTTPSConnection(parts.netloc, context=self._context)
        return http.client.HTTPConnection(parts.netloc)

    def keep(self, url: str, connection: http.client.HTTPConnection) -> None:
        self._idle.setdefault(url, []).append((connection, time.time()))

    def close(self) -> None:
        for idle in list(self._idle.values()):
            with contextlib.suppress(IndexError):
                while True:
                    idle.pop()[0].close()


@dataclass
class Response:
    status: int
    headers: Message
    body: bytes


class Exchange:
    """One request. One thread runs it, and another may hang up."""

    def __init__(self, url: str, connections: Connections) -> None:
        self.url = url
        #: Whether the node may have got it.
        self.sent = False
        self._connections = connections
        self._socket: socket.socket | None = None
        self._hung_up = False
        self._lock = threading.Lock()

    def run(
        self, method: str, path: str, body: bytes | None, headers: Mapping[str, str], limit_s: float
    ) -> Response:
        connection = self._connections.take(self.url)
        try:
            sock = connection.sock or _connect(connection, min(limit_s, _UNACKNOWLEDGED_S))
            sock.settimeout(limit_s)
            self._hold(sock)
            self.sent = True
            connection.request(method, urlsplit(self.url).path + path, body, headers)
            reply = connection.getresponse()
            response = Response(reply.status, reply.headers, reply.read())
            self._hold(None)
        except BaseException:
            with self._lock:
                connection.close()
            raise
        self._connections.keep(self.url, connection)
        return response

    def _hold(self, sock: socket.socket | None) -> None:
        with self._lock:
            if self._hung_up:
                raise ConnectionAbortedError("the attempt was called off")
            self._socket = sock

    def hang_up(self) -> None:
        """This also tells the node to drop the request."""
        with self._lock, contextlib.suppress(OSError):
            self._hung_up = True
            if self._socket is not None:
                # That of TLS would take the session from under the thread that reads.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)


def _is_open(connection: http.client.HTTPConnection) -> bool:
    """Between requests, all that there can be to read is the end of the stream."""
    if connection.sock is None:
        return False
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return not selector.select(0)


def _connect(connection: http.client.HTTPConnection, timeout_s: float) -> socket.socket:
    connection.timeout = timeout_s
    connection.connect()
    sock = connection.sock
    assert sock is not None
    if hasattr(socket, "TCP_USER_TIMEOUT"):  # Only Linux has it.
        limit_ms = int(_UNACKNOWLEDGED_S * 1000)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, limit_ms)
    return sock
