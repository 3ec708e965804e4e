"""The Python client for Tidemark."""

from .client import Tidemark
from .errors import TidemarkError
from .types import Answer, EngineAnswer, Hit, Json, Search, VectorQuery

__all__ = [
    "Answer",
    "EngineAnswer",
    "Hit",
    "Json",
    "Search",
    "Tidemark",
    "TidemarkError",
    "VectorQuery",
]
