"""Tells Tidemark's own refusals from whatever a proxy says in a node's place."""

import json
from typing import Any

from .types import Json


class TidemarkError(Exception):
    """A call that failed. If it is `retryable`, the same call may succeed later."""

    def __init__(self, code: str, message: str, retryable: bool) -> None:
        super().__init__(message)
        self.code = code
        self.retryable = retryable

    def __reduce__(self) -> tuple[Any, ...]:
        """A `multiprocessing.Pool` hangs on a worker's error that it cannot unpickle."""
        return type(self), (self.code, str(self), self.retryable), vars(self)


class TokenRefusal(TidemarkError):
    """Only the call's write token was at fault."""

    def __init__(self, code: str, message: str, fresh: str) -> None:
        super().__init__(code, message, False)
        self.fresh = fresh

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.code, str(self), self.fresh), vars(self)


def read_reply(url: str, status: int, body: bytes) -> Json | TidemarkError:
    try:
        reply = json.loads(body)
    except ValueError:
        reply = None
    if status < 300 and isinstance(reply, dict):
        return reply
    match status, reply:
        case 412, {"error": {"code": str(code), "message": str(text), "write_token": str(fresh)}}:
            return TokenRefusal(code, text, fresh)
        case _, {"error": {"code": str(code), "message": str(text), "retryable": bool(again)}}:
            if again == (status in (429, 503)) and (status < 500 or again or code == "internal"):
                return TidemarkError(code, text, again)
    passing = status in (408, 429, 502, 503, 504)
    message = f"{url} answered {status}, and not with Tidemark's JSON"
    return TidemarkError("unavailable" if passing else "internal", message, passing)
