"""The JSON of the HTTP interface, whose OpenAPI file says what each key means."""

from collections.abc import Sequence
from typing import Any, Literal, NotRequired, TypedDict

Json = dict[str, Any]


class VectorQuery(TypedDict):
    field: str
    values: list[float]
    candidates: NotRequired[int]
    min_similarity: NotRequired[float]
    nearest: NotRequired[int]


class Boost(TypedDict, total=False):
    field: str
    filter: list[Json]
    weight: float


class Facet(TypedDict):
    field: str
    ranges: NotRequired[Sequence[float | str]]
    prefix: NotRequired[str]
    count: NotRequired[Literal["rows", "groups"]]
    name: NotRequired[str]


class Search(TypedDict, total=False):
    text: str
    query: str
    weights: dict[str, float]
    boost: Boost | Json | Sequence[Boost | Json]
    scope: list[Json]
    phrases: list[str]
    without: list[str]
    promote: list[str]
    filter: list[Json]
    ids: list[str]
    vector: VectorQuery | Json
    sort: list[Json]
    facets: Sequence[str | Facet | Json]
    facet_size: int
    stats: list[str]
    group_by: str
    select: list[str]
    highlight: bool | list[str]
    limit: int
    offset: int
    cursor: str
    pin: bool
    explain: bool
    min_version: int
    min_change: int
    timeout_ms: int


class Hit(TypedDict):
    id: str
    score: float
    row: Json
    highlight: NotRequired[Json]


class Answer(TypedDict):
    version: int
    through: int
    total: int
    hits: list[Hit]
    facets: dict[str, list[Json]]
    stats: NotRequired[dict[str, Json]]
    cursor: NotRequired[str]
    matched: NotRequired[Json]
    groups: NotRequired[int]


class EngineAnswer(TypedDict):
    version: int
    through: int
    result: Any
    cursor: NotRequired[str]
