"""A whole engine: a segment has a number for each of some ids, and a search adds up the newest."""

import json
import sys
from pathlib import Path
from typing import Any

rows: dict[str, dict[str, int]] = {}
views: dict[str, list[dict[str, Any]]] = {}


class BadQuery(Exception):
    pass


def read(name: str, text: str) -> dict[str, int]:
    """A file is a JSON object of numbers by id, or plain numbers, which hide none."""
    if text.lstrip().startswith("{"):
        return dict(json.loads(text))
    return {f"{name} {place}": int(number) for place, number in enumerate(text.split())}


def answer(method: str, call: dict[str, Any]) -> Any:
    match method:
        case "load":
            rows[call["object"]] = read(call["object"], Path(call["path"]).read_text())
        case "open":
            if any(segment["object"] not in rows for segment in call["segments"]):
                raise LookupError("a segment is not loaded")
            views[call["view"]] = sorted(call["segments"], key=lambda it: int(it["change"]))
        case "search":
            if call["query"] != "sum":
                raise BadQuery('the only query is "sum"')
            asked = [it["object"] for it in views[call["view"]] if it["shard"] in call["shards"]]
            return sum({key: n for it in asked for key, n in rows[it].items()}.values())
        case "merge":
            return sum(call["partials"])
        case "close":
            del views[call["view"]]
        case "free":
            if any(it["object"] == call["object"] for view in views.values() for it in view):
                raise RuntimeError("an open view has it")
            del rows[call["object"]]
        case "sample":
            Path(call["path"]).write_text(json.dumps(dict(zip(call["ids"], call["numbers"]))))
            return {"charge": 100_000, "settings": {}, "query": "sum", "indexes": [], "hides": True}
    return None


for line in sys.stdin:
    request = json.loads(line)
    reply = {"jsonrpc": "2.0", "id": request["id"]}
    try:
        reply["result"] = answer(request["method"], request["params"])
    except Exception as error:
        code = -32602 if isinstance(error, BadQuery) else -32000
        reply["error"] = {"code": code, "message": str(error)}
    print(json.dumps(reply), flush=True)
