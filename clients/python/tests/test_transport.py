"""The client against scripted nodes. The other clients' tests have the same cases."""

import json
import os
import pickle
import subprocess
import sys
import threading
import time
import unittest
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from unittest import mock

from tidemark import Tidemark, TidemarkError
from tidemark.errors import TokenRefusal

CLUSTER, TOKEN = "Tidemark-Cluster", "Tidemark-Write-Token"


@dataclass
class Request:
    path: str
    headers: Message
    body: Any
    port: int


Reply = tuple[int, dict[str, Any]]


def refusal(status: int, code: str, **more: Any) -> Reply:
    return status, {"error": {"code": code, "message": "no", "retryable": status == 503, **more}}


def saves(request: Request) -> Reply:
    if request.headers[TOKEN] == "none":
        return refusal(412, "stale_token", write_token="1.1")
    return 200, {"change": 1}


def in_turn(*replies: Reply) -> Callable[[Request], Reply]:
    rest = list(replies)
    return lambda _: rest.pop(0) if len(rest) > 1 else rest[0]


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "Node"

    def serve(self) -> None:
        node, body = self.server, self.rfile.read(int(self.headers["Content-Length"] or 0))
        request = Request(self.path, self.headers, json.loads(body or "{}"), self.client_address[1])
        if self.headers[CLUSTER] in (None, node.cluster):
            node.requests.append(request)
            status, reply = node.answer(request)
        else:
            status, reply = refusal(421, "wrong_cluster")
        data = json.dumps(reply).encode()
        self.send_response(status)
        for header in {CLUSTER: node.cluster, TOKEN: "1.1", "Content-Length": len(data)}.items():
            self.send_header(header[0], str(header[1]))
        self.end_headers()
        self.wfile.write(data)

    do_GET = do_PUT = do_POST = do_DELETE = serve

    def setup(self) -> None:
        super().setup()
        self.connection.settimeout(self.server.idle_s)

    def finish(self) -> None:
        super().finish()
        self.server.closed.set()

    def log_message(self, *_: Any) -> None:
        pass


class Node(ThreadingHTTPServer):
    def __init__(self, answer: Callable[[Request], Reply]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.answer, self.cluster = answer, "ours"
        self.idle_s: float | None = None
        self.requests: list[Request] = []
        self.closed = threading.Event()
        self.url = f"http://127.0.0.1:{self.server_port}"

    def handle_error(self, *_: Any) -> None:
        """The client hangs up on the attempts that it no longer needs."""


class TransportTest(unittest.TestCase):
    def node(self, answer: Callable[[Request], Reply]) -> Node:
        node = self.enterContext(Node(answer))
        threading.Thread(target=node.serve_forever, args=(0.01,), daemon=True).start()
        self.addCleanup(node.shutdown)
        return node

    def client(self, *nodes: Node, timeout_s: float = 60) -> Tidemark:
        return self.enterContext(Tidemark(*(node.url for node in nodes), timeout_s=timeout_s))

    def test_writes_nothing_to_another_cluster_at_a_reused_address(self) -> None:
        ours, *reused = [self.node(saves) for _ in range(3)]
        client = self.client(ours, *reused)
        client.write("a", [{"id": "x"}])
        for node in reused:
            node.cluster, node.requests = "theirs", []
        for _ in range(20):
            client.write("a", [{"id": "x"}])
        self.assertEqual([node.requests for node in reused], [[], []])

    def test_takes_urls_one_by_one_or_in_any_collection(self) -> None:
        nodes = [self.node(saves) for _ in range(2)]
        urls = [node.url for node in nodes]
        for given in urls, [urls], [tuple(urls)], [set(urls)], [iter(urls)], [urls[0], urls[1:]]:
            with Tidemark(*given) as client:
                for node in nodes:
                    node.requests = []
                for _ in range(40):
                    client.write("a", [{"id": "x"}])
            self.assertTrue(all(node.requests for node in nodes), given)

    def test_says_what_a_url_is(self) -> None:
        for wrong in [], ["localhost:7400"], [["http://a"]], None, 7400, b"http://a":
            with self.subTest(wrong), self.assertRaisesRegex(ValueError, "URLs such as"):
                Tidemark(wrong)

    def test_errors_cross_from_one_process_to_another(self) -> None:
        for error in TidemarkError("no_room", "full", True), TokenRefusal("stale", "old", "1.2"):
            error.add_note("in a worker")
            copy = pickle.loads(pickle.dumps(error))
            self.assertEqual(
                (type(copy), str(copy), vars(copy)), (type(error), str(error), vars(error))
            )

    def test_calls_import_nothing_that_a_fork_could_leave_half_loaded(self) -> None:
        program = """if True:
            import sys
            from tidemark import Tidemark
            client = Tidemark(sys.argv[1])
            before = set(sys.modules)
            client.write("a", [{"id": "x"}])
            client.status("a")
            print(sorted(set(sys.modules) - before))
        """
        command = [sys.executable, "-c", program, self.node(saves).url]
        self.assertEqual(subprocess.check_output(command, text=True).strip(), "[]")

    def test_does_not_follow_a_cluster_that_has_taken_over_all_its_addresses(self) -> None:
        nodes = [self.node(saves) for _ in range(3)]
        client = self.client(*nodes, timeout_s=1)
        client.write("a", [{"id": "x"}])
        for node in nodes:
            node.cluster = "a copy"
        with self.assertRaisesRegex(TidemarkError, "another cluster"):
            client.write("a", [{"id": "x"}])

    def test_retries_a_gateways_error_whatever_its_body(self) -> None:
        bodies: list[Reply] = [
            (504, {"error": {"code": "GatewayTimeout", "message": "late"}}),
            (503, {"error": {"code": 503, "message": "down", "retryable": False}}),
            refusal(502, "BadGateway"),
            (429, {"error": "slow down"}),
        ]
        for gateway in bodies:
            node = self.node(in_turn(gateway, (200, {"change": 7})))
            self.assertEqual(self.client(node).write("a", [{"id": "x"}]), 7)

    def test_fences_a_call_that_a_gateway_has_failed(self) -> None:
        stale = refusal(412, "stale_token", write_token="1.1")
        node = self.node(in_turn(stale, refusal(500, "GatewayError"), (200, {})))
        with self.assertRaises(TidemarkError):
            self.client(node).write("a", [{"id": "x"}], key="k")
        self.assertEqual(node.requests[-1].body, {"keys": ["k"]})

    def test_a_create_does_not_make_it_forget_its_version(self) -> None:
        node = self.node(in_turn(*((200, {"version": each}) for each in (9, 9, 7, 9, 9, 9))))
        client = self.client(node)
        client.search("a", {})
        client.create("a", {})
        client.search("a", {"pin": True, "cursor": "more"})
        client.search("a", {"min_version": 2})
        client.search("a", {})
        client.search("a", {})
        self.assertEqual([each.body["min_version"] for each in node.requests[3:]], [9, 0, 9])

    def test_a_cursor_that_may_not_be_pinned_carries_the_version(self) -> None:
        node = self.node(lambda _: (200, {"version": 9}))
        client = self.client(node)
        client.search("a", {})
        cursors: list[Any] = [None, "plain"]
        for cursor in cursors:
            client.search("a", {"pin": True, "cursor": cursor, "min_version": 2})
        self.assertEqual([each.body["min_version"] for each in node.requests[1:]], [9, 9])

    def test_a_forked_child_has_connections_of_its_own(self) -> None:
        node = self.node(lambda _: (200, {"version": 1}))
        client = self.client(node)
        client.search("a", {})
        if (child := os.fork()) == 0:
            try:
                client.search("a", {})
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        client.search("a", {})
        parent, forked, again = (each.port for each in node.requests)
        self.assertNotEqual(forked, parent)
        self.assertEqual(again, parent)

    def test_numbers_its_writes_and_is_a_new_writer_after_a_fork_or_a_failure(self) -> None:
        saved: Reply = 200, {"change": 1}
        node = self.node(in_turn(saved, saved, saved, refusal(410, "forgotten"), saved))
        client = self.client(node)
        # The outer write is open while its rows are read.
        client.write("a", ({"id": str(client.write("b", [{"id": "y"}]))} for _ in range(1)))
        if (child := os.fork()) == 0:
            try:
                client.write("a", [{"id": "x"}])
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        with self.assertRaises(TidemarkError):
            client.write("a", [{"id": "x"}])
        client.write("a", [{"id": "x"}])
        keys = [each.headers["Idempotency-Key"].split(":") for each in node.requests]
        writers = [key[1] for key in keys]
        self.assertEqual([writers.index(each) for each in writers], [0, 0, 2, 0, 4])
        self.assertEqual([":".join(key[2:4]) for key in keys], ["1:0", "0:0", "0:0", "2:2", "3:3"])

    def test_writes_after_its_connection_was_closed_and_its_token_expired(self) -> None:
        saved: Reply = 200, {"change": 1}
        node = self.node(in_turn(saved, refusal(412, "expired_token", write_token="20.1"), saved))
        node.idle_s = 0.5
        client = self.client(node)
        client.write("a", [{"id": "x"}])
        node.closed.wait()
        time.sleep(0.1)
        self.assertEqual(client.write("a", [{"id": "x"}]), 1)

    def test_does_not_send_an_old_token(self) -> None:
        node = self.node(lambda _: (200, {"change": 1}))
        client = self.client(node)
        client.write("a", [{"id": "x"}])
        with mock.patch("time.time", return_value=time.time() + 400):
            client.write("a", [{"id": "x"}])
        self.assertEqual(node.requests[-1].headers[TOKEN], "none")

    def test_a_key_that_cannot_be_sent_stops_only_its_own_write(self) -> None:
        node = self.node(saves)
        client = self.client(node)
        client.write("a", [{"id": "x"}])
        keys: list[Any] = ["заказ-1", "order-2\n", uuid.UUID(int=1), "k" * 129]
        for key in keys:
            with self.assertRaisesRegex(TidemarkError, "idempotency key"):
                client.write("a", [{"id": "x"}], key=key)
        client.write("a", [{"id": "x"}])
        self.assertEqual({each.path for each in node.requests}, {"/v1/collections/a/rows"})

    def test_leaves_a_slow_first_attempt_to_run(self) -> None:
        hedged_twice, never = threading.Event(), threading.Event()
        self.addCleanup(never.set)

        def only_the_first(request: Request) -> Reply:
            if len(node.requests) == 3:
                hedged_twice.set()
            (hedged_twice if request is node.requests[0] else never).wait()
            return 200, {"version": 3}

        node = self.node(only_the_first)
        self.assertEqual(self.client(node).search("a", {"timeout_ms": 10_000})["version"], 3)

    def test_pages_from_an_offset(self) -> None:
        node = self.node(in_turn((200, {"version": 1, "cursor": "more"}), (200, {"version": 1})))
        list(self.client(node).pages("a", {"offset": 5}))
        self.assertEqual([each.body.get("offset") for each in node.requests], [5, None])

    def test_a_refusal_of_one_attempt_does_not_speak_for_an_earlier_one(self) -> None:
        stale, unknown = refusal(412, "stale_token", write_token="1.1"), refusal(
            401, "unauthenticated"
        )
        node = self.node(in_turn(stale, (504, {}), unknown, (200, {}), stale, unknown))
        client = self.client(node)
        for code in "unavailable", "unauthenticated":
            with self.assertRaises(TidemarkError) as caught:
                client.write("a", [{"id": "x"}], key="k")
            self.assertEqual(caught.exception.code, code)
        self.assertEqual(node.requests[3].body, {"keys": ["k"]})
