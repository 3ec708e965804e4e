"""The calls that a program makes."""

import json
import re
import ssl
import time
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, cast
from urllib.parse import quote, urlencode

from .attempts import WRITE_TOKEN, Call
from .errors import TidemarkError
from .seen_version import SeenVersion
from .transport import Transport
from .types import Answer, EngineAnswer, Json, Search

_SEARCH_TIMEOUT_MS = 5_000
#: Past a search's own timeout, so that the entry's explanation can arrive.
_SEARCH_GRACE_S = 0.25
#: Half a write token's life, so that one seldom expires while a write is under way.
_TOKEN_S = 300


class Tidemark:
    """
    A connection to a cluster, which threads and forked processes may share. Each search carries
    the newest version of its collection that this client has seen, and every call is retried on
    other nodes.
    """

    def __init__(
        self,
        *urls: str | Iterable[str],
        token: str | None = None,
        timeout_s: float = 60,
        context: ssl.SSLContext | None = None,
    ) -> None:
        self._transport = Transport(_each_url(urls), context)
        self._headers = {"Content-Type": "application/json"}
        if token is not None:
            self._headers["Authorization"] = f"Bearer {token.strip()}"
        self._timeout_s = timeout_s
        self._seen: dict[str, SeenVersion] = {}
        self._write_tokens: dict[str, str] = {}
        self._written_at: dict[str, float] = {}

    def __enter__(self) -> "Tidemark":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def search(self, collection: str, search: Search) -> Answer:
        return cast(Answer, self._read(collection, "search", search))

    def searches(
        self, collection: str, searches: Sequence[Search], min_change: int = 0
    ) -> list[Answer]:
        """Several searches in one request, all answered from one version."""
        body = {"searches": searches, "min_change": min_change}
        return cast(list[Answer], self._read(collection, "searches", body)["results"])

    def pages(self, collection: str, search: Search) -> Iterator[Answer]:
        """Every page of a search. With `pin`, they are all of one version."""
        search = search.copy()
        while True:
            page = self.search(collection, search)
            yield page
            if "cursor" not in page:
                return
            search["cursor"] = page["cursor"]
            search.pop("offset", None)

    def query(
        self,
        collection: str,
        query: Any,
        min_change: int = 0,
        *,
        pin: bool = False,
        cursor: str | None = None,
    ) -> EngineAnswer:
        """
        Asks the engine of an opaque collection. With `pin`, the answer has a `cursor`, with which a
        further query reads the same version.
        """
        body = {"query": query, "min_change": min_change, "pin": pin}
        if cursor is not None:
            body["cursor"] = cursor
        return cast(EngineAnswer, self._read(collection, "query", body))

    def write(
        self, collection: str, rows: Iterable[Mapping[str, Any]], key: str | None = None
    ) -> int:
        """
        Saves rows, patches and deletes as one change, exactly once, and gives its number. After a
        retryable failure, a call with the same `key` settles whether it was saved. A patch has
        `"_patch": True`, and with `"_upsert": True` it makes the row if there is none.
        """
        change: int = self._save(collection, "rows", rows, key, {})["change"]
        return change

    def write_at(
        self,
        collection: str,
        rows: Iterable[Mapping[str, Any]],
        source: str,
        position: int,
        after: int | None = None,
    ) -> Json:
        """
        Saves rows with their position in a stream, unless the collection is at or past that. With
        `after`, it must be at exactly that position.
        """
        if not re.fullmatch(r"[\w.:/-]+", source, re.ASCII):
            raise TidemarkError("bad_request", "that is not a valid name for a source", False)
        at = f"{source}={position}" + ("" if after is None else f"; after={after}")
        return self._save(collection, "rows", rows, None, {"Tidemark-Source": at})

    def submit(self, collection: str, request: Mapping[str, Any], key: str | None = None) -> int:
        """
        Saves a pipeline's `change` for a `collection_id`, and gives its number. It is a seal, a
        compaction, a swap, or the withdrawal of a seal.
        """
        change: int = self._save(collection, "changes", [request], key, {})["change"]
        return change

    def pieces(self, collection: str, version: int | str = "current") -> list[Json]:
        """A version's segments. The version `saved` also has those that wait to be served."""
        path = _path(collection, "versions", str(version), "pieces")
        pieces: list[Json] = self.call("GET", path)["pieces"]
        return pieces

    def create(self, collection: str, fields: Mapping[str, Any], **more: Any) -> Json:
        """`more` takes the other keys of a definition, such as `shards` and `copies`."""
        return self._redefine(collection, "PUT", {"fields": fields, **more})

    def drop(self, collection: str, discard_changes: bool = False) -> Json:
        """With cells, a checkpoint of it is kept for a day, unless `discard_changes` is set."""
        body = {"discard_changes": True} if discard_changes else None
        return self._redefine(collection, "DELETE", body)

    def set_quota(self, collection: str, size: int | None) -> Json:
        """Bounds the bytes that writes may bring one copy to. None removes the bound."""
        return self.call("PUT", _path(collection, "quota"), {"bytes": size})

    def set_residency(self, collection: str, residency: str) -> Json:
        """With "on_demand" it sleeps when its memory is wanted. "memory" keeps it loaded."""
        return self.call("PUT", _path(collection, "residency"), {"residency": residency})

    def create_draft(self, collection: str, draft: str, start: str, **more: Any) -> Json:
        """
        Makes a draft that starts `empty` or as `current`. The name in its status, such as
        `shop/nightly`, stands for it wherever a collection is written, searched or dropped.
        """
        return self._redefine(f"{collection}/{draft}", "PUT", {"from": start, **more})

    def drafts(self, collection: str) -> list[Json]:
        drafts: list[Json] = self.call("GET", _path(collection, "drafts"))["drafts"]
        return drafts

    def publish(
        self,
        collection: str,
        draft: str,
        discard_changes: bool = False,
        *,
        discard_revisions: bool = False,
        **conditions: Any,
    ) -> Json:
        """
        Replaces the collection's rows and definition by a draft's. What it has acknowledged since
        the draft began is carried over, unless `discard_changes` drops it. So are its rows'
        revisions, unless `discard_revisions` drops those. The conditions are `expect_saved` and
        `min_rows_share`.
        """
        body = {"discard_changes": discard_changes, **conditions}
        if discard_revisions:  # An earlier release refuses the key.
            body["discard_revisions"] = True
        return self.call("POST", _path(collection, "drafts", draft, "publish"), body)

    def checkpoint(self, collection: str, name: str) -> Json:
        """Keeps the collection's saved rows in the store, in place of any of that name."""
        return self.call("PUT", _path(collection, "checkpoints", name), {})

    def rollback(self, collection: str, checkpoint: str) -> int:
        """Serves a checkpoint's rows again as a new version, and gives the change's number."""
        body = {"checkpoint": checkpoint}
        change: int = self.call("POST", _path(collection, "rollback"), body)["change"]
        return change

    def status(self, collection: str) -> Json:
        return self.call("GET", _path(collection))

    def collections(self, prefix: str = "") -> Iterator[Json]:
        """The collections whose names begin with `prefix`, from every page."""
        return self._listed("/v1/collections", prefix)

    def usage(self, prefix: str = "") -> Iterator[Json]:
        """What each of those has used since it was created, and its sizes now."""
        return self._listed("/v1/usage", prefix)

    def trace(self, collection: str, change: int) -> Json:
        """Where a recent or slow write spent its time."""
        return self.call("GET", _path(collection, "changes", str(change)))

    def slow_changes(self) -> list[Json]:
        """The slowest writes of the last hour, the slowest first."""
        changes: list[Json] = self.call("GET", "/v1/changes/slow")["changes"]
        return changes

    def stoppable(self, nodes: Iterable[str]) -> list[Json]:
        """Those of these nodes that are safe to stop together. Earlier ones are taken first."""
        ids = ",".join(quote(node, safe="") for node in nodes)
        together: list[Json] = self.call("GET", f"/v1/nodes/{ids}/stoppable")["nodes"]
        return together

    def upgrade_status(self) -> Json:
        """The cluster's feature level, and which levels each process supports."""
        return self.call("GET", "/v1/upgrade")

    def finalize_upgrade(self) -> Json:
        """Raises the feature level for good, if every process supports the new one."""
        return self.call("POST", "/v1/upgrade/finalize", {})

    def call(self, method: str, path: str, body: Any = None) -> Json:
        """Any other call of the HTTP interface, with the same retries."""
        data = None if body is None else _json(body)
        if method == "GET":
            return self._transport.send(Call(method, path, data, self._headers, self._timeout_s, 2))
        return self._transport.send(self._changing(method, path, data, None, "none"))

    def seen_version(self, collection: str) -> int:
        return self._seen_of(collection).newest

    def _listed(self, path: str, prefix: str) -> Iterator[Json]:
        cursor: str | None = ""
        while cursor is not None:
            query = urlencode({"limit": 5000, "prefix": prefix, "cursor": cursor})
            page = self.call("GET", f"{path}?{query}")
            yield from page["collections"]
            cursor = page.get("cursor")

    def _seen_of(self, collection: str) -> SeenVersion:
        return self._seen.setdefault(collection, SeenVersion(self._transport.lock))

    def _read(self, collection: str, kind: str, body: Mapping[str, Any]) -> Json:
        timeout_s = body.get("timeout_ms", _SEARCH_TIMEOUT_MS) / 1000 + _SEARCH_GRACE_S

        def send(floor: int) -> Json:
            data = _json({**body, "min_version": floor})
            call = Call("POST", _path(collection, kind), data, self._headers, timeout_s, 1)
            return self._transport.send(call)

        later_page = body.get("cursor") is not None
        return self._seen_of(collection).search(body.get("min_version") or 0, later_page, send)

    def _save(
        self,
        collection: str,
        kind: str,
        lines: Iterable[Mapping[str, Any]],
        key: str | None,
        headers: Mapping[str, str],
    ) -> Json:
        if not key:
            with self._transport.keys().key() as numbered:
                return self._save(collection, kind, lines, numbered, headers)
        if not (isinstance(key, str) and re.fullmatch("[ -~]{1,128}", key)):
            message = "the idempotency key must be a str of 1 to 128 printable ASCII characters"
            raise TidemarkError("bad_request", message, False)
        body = b"\n".join(map(_json, lines))
        recent = time.time() - self._written_at.get(collection, 0) < _TOKEN_S
        token = self._write_tokens[collection] if recent else "none"
        call = self._changing("POST", _path(collection, kind), body, key, token)
        call.headers.update(headers)
        saved = self._transport.send(call)
        self._write_tokens[collection] = call.headers[WRITE_TOKEN]
        self._written_at[collection] = time.time()
        return saved

    def _changing(
        self, method: str, path: str, body: bytes | None, key: str | None, token: str
    ) -> Call:
        headers = {**self._headers, "Idempotency-Key": key or str(uuid.uuid4()), WRITE_TOKEN: token}
        # A large batch takes seconds to build.
        return Call(method, path, body, headers, self._timeout_s, 2 + len(body or b"") / 1e6)

    def _redefine(self, collection: str, method: str, body: Json | None) -> Json:
        status = self.call(method, _path(collection), body)
        self._seen_of(collection).redefined()
        return status


def _path(collection: str, *rest: str) -> str:
    owner, slash, draft = collection.partition("/")
    names = (owner, "drafts", draft, *rest) if slash else (owner, *rest)
    return "/v1/collections/" + "/".join(quote(name, safe="") for name in names)


def _json(value: object) -> bytes:
    try:
        return json.dumps(value, allow_nan=False, separators=(",", ":")).encode()
    except (TypeError, ValueError) as cause:
        raise TidemarkError("bad_request", f"it cannot be sent as JSON: {cause}", False) from cause


def _each_url(given: Iterable[str | Iterable[str]]) -> list[str]:
    urls: list[str] = []
    for some in given:
        urls.extend(some if isinstance(some, Iterable) and not isinstance(some, str) else [some])
    return urls
