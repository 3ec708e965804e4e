"""The Python client for Tidemark."""

from .client import Tidemark
from .errors import TidemarkError
from .types import Answer, Boost, EngineAnswer, Facet, Hit, Json, Search, VectorQuery

__all__ = [
    "Answer",
    "Boost",
    "EngineAnswer",
    "Facet",
    "Hit",
    "Json",
    "Search",
    "Tidemark",
    "TidemarkError",
    "VectorQuery",
]
