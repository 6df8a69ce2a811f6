"""Objects and their encoding in the HTTP API."""

import base64
import json
from dataclasses import dataclass
from decimal import Decimal
from typing import Any, NamedTuple

from .errors import QGraphError

Message = dict[str, Any]

_MAX_ESCAPE_RATIO = 1.75


class Ref(NamedTuple):
    """A labelled reference to another object, which need not exist."""

    label: str
    key: str


@dataclass(frozen=True, slots=True)
class Object:
    """One version of an object."""

    key: str
    exists: bool
    value: bytes
    refs: tuple[Ref, ...]
    version: str

    def decode_json(self) -> Any:
        """Return the decoded value. Raise "not_found" if the object is absent."""
        return json.loads(require_existence(self).value)


@dataclass(frozen=True, slots=True)
class Page:
    """The results of a query. cursor continues it, and is empty after the last page."""

    keys: list[str]
    objects: list[Object]
    cursor: str


@dataclass(frozen=True, slots=True)
class Totals:
    """The number of a query's results, that of those whose summed field is a number, and their exact sum."""

    count: int
    number_count: int
    sum: Decimal


def decode_totals(message: Message) -> Totals:
    return Totals(int(message["count"]), int(message["numberCount"]), Decimal(message["sum"] or 0))


def require_existence(candidate: Object) -> Object:
    if not candidate.exists:
        raise QGraphError("not_found", f"key {candidate.key!r} does not exist")
    return candidate


def encode_content(name: str, content: str | bytes) -> Message:
    """Use base64 also for a text that JSON's escapes would lengthen so much that the largest commit exceeds a request."""
    if isinstance(content, str):
        if len(encode_json(content)) <= _MAX_ESCAPE_RATIO * len(content) + len(f'"{name}Bytes"'):
            return {name: content}
        content = content.encode()
    return {name + "Bytes": base64.b64encode(content).decode()}


def decode_content(name: str, message: Message) -> bytes:
    if name in message:
        return str(message[name]).encode()
    return base64.b64decode(message.get(name + "Bytes", ""))


def encode_json(value: Any) -> str:
    return json.dumps(value, ensure_ascii=False, allow_nan=False, separators=(",", ":"))


def copy_request(fields: Message) -> Message:
    """Return fields as they would be sent now, so that the caller's later changes do not affect a repetition.

    It omits each field that is None, because a server would take a start or an end of null for a value.
    """
    copied: Message = json.loads(encode_json(fields), object_hook=lambda each: {name: v for name, v in each.items() if v is not None})
    return copied


def decode_object(message: Message) -> Object:
    refs = tuple(Ref(ref["label"], ref["key"]) for ref in message["refs"])
    return Object(message["key"], message["exists"], decode_content("value", message), refs, message["version"])
