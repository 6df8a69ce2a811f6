"""One run of a transaction function: its reads become the conditions of its commit."""

import operator
import os
from collections.abc import Iterable, Sequence
from typing import Any

from .errors import QGraphError
from .objects import (
    Message,
    Object,
    Page,
    Ref,
    Totals,
    copy_request,
    decode_object,
    decode_totals,
    encode_content,
    encode_json,
    require_existence,
)
from .transport import Transport

_MAX_PAGE_SIZE = 10_000
_MAX_READ_OBJECTS = 100_000


class Transaction:
    """The argument of a transaction function. All reads precede the first write. It is not safe for concurrent use."""

    def __init__(self, transport: Transport, deadline: float, is_read_only: bool, validates_listed_objects: bool) -> None:
        self._transport = transport
        self._deadline = deadline
        self._is_read_only = is_read_only
        self._validates_listed_objects = validates_listed_objects  # a keys_only query reads its objects too
        self._has_unvalidated_objects = False
        self._process_id = os.getpid()
        self._is_finished = False
        self._objects: dict[str, Object] = {}
        self._conditions: list[Message] = []
        self._operations: list[Message] = []
        self._request_count = 0
        self._read_error: QGraphError | None = None

    def get(self, key: str) -> Object:
        """Return an object. Raise "not_found" if it is absent."""
        return require_existence(self.get_many([key])[0])

    def get_many(self, keys: Iterable[str]) -> list[Object]:
        """Return the objects of keys in order, absent ones included, with one request."""
        self._check_readable()
        keys = list_strings("keys", keys)
        if unread_keys := [key for key in dict.fromkeys(keys) if key not in self._objects]:
            self._record_objects(self._send_read("get", {"keys": unread_keys}))
        return [self._objects[key] for key in keys]

    def get_counter(self, key: str, counter: str) -> int:
        """Return a counter's value. Unlike add, this conflicts with concurrent adds."""
        value = self._send_read("get", {"counters": [{"key": key, "counter": counter}]})["counters"][0]["value"]
        self._conditions.append({"key": key, "counter": {"name": counter, "value": value}})
        return int(value)

    def query(self, **fields: Any) -> Page:
        """Return a page of a query, or all its results without a limit.

        fields are those of the API's QueryRequest, such as index, equal, limit and cursor. One that is None is omitted.
        """
        fields = copy_request(fields)
        limit = operator.index(fields.pop("limit", 0)) or _MAX_READ_OBJECTS + 1
        keys: list[str] = []
        objects: list[Object] = []
        while True:
            page = self._read_page({**fields, "limit": min(limit - len(keys), _MAX_PAGE_SIZE)})
            keys += page.keys
            objects += page.objects
            if len(keys) > _MAX_READ_OBJECTS:
                message = f"the query has over {_MAX_READ_OBJECTS} results; set limit, and read each page in a transaction of its own"
                raise QGraphError("invalid_argument", message)
            if not page.cursor or len(keys) == limit:
                return Page(keys, objects, page.cursor)
            fields["cursor"] = page.cursor

    def count(self, **fields: Any) -> int:
        """Return the number of a query's results."""
        fields = copy_request(fields)
        count = self._send_read("count", fields)["count"]
        self._conditions.append({"query": {"request": fields, "count": count}})
        return int(count)

    def sum(self, field: str, **fields: Any) -> Totals:
        """Return the totals of one field of the index that a query reads."""
        fields = copy_request(fields)
        totals = self._send_read("sum", {"query": fields, "field": field})
        self._conditions.append({"query": {"request": fields, "sum": {"field": field, "totals": totals}}})
        return decode_totals(totals)

    def traverse(self, keys: Iterable[str], labels: Iterable[str] = (), depth: int = 1) -> list[Object]:
        """Return the objects of keys and those that they refer to, breadth first. No labels means all."""
        request = {"keys": list_strings("keys", keys), "labels": list_strings("labels", labels), "depth": operator.index(depth)}
        response = self._send_read("traverse", {**request, "limit": _MAX_PAGE_SIZE})
        objects = self._record_objects(response)
        if response["truncated"]:
            raise QGraphError("invalid_argument", "the traversal reaches over 10,000 objects")
        return objects

    def put(self, key: str, value: str | bytes, refs: Iterable[Ref] = ()) -> None:
        """Create an object, or replace its value and all its references."""
        self._write("put", {"key": key, **encode_content("value", value), "refs": [ref._asdict() for ref in refs]})

    def put_json(self, key: str, value: Any, refs: Iterable[Ref] = ()) -> None:
        self.put(key, encode_json(value), refs)

    def patch(self, key: str, operations: Sequence[Message]) -> None:
        """Apply a JSON Patch on the server. It keeps the references, and conflicts with nothing."""
        self._write("patch", {"key": key, "text": encode_json(operations)})

    def delete(self, key: str) -> None:
        self._write("delete", {"key": key})

    def add(self, key: str, counter: str, delta: int, minimum: int | None = None, maximum: int | None = None) -> None:
        """Add to a counter. The commit fails with "failed_precondition" if the result is outside the bounds."""
        self._write("add", {"key": key, "counter": counter, "delta": operator.index(delta), "min": minimum, "max": maximum})

    def add_ref(self, key: str, ref: Ref) -> None:
        self._write("addRef", {"key": key, "ref": ref._asdict()})

    def remove_ref(self, key: str, ref: Ref) -> None:
        self._write("removeRef", {"key": key, "ref": ref._asdict()})

    def set_group(self, key: str, group: str) -> None:
        self._write("setGroup", {"key": key, "group": group})

    def _finish(self, discards_writes: bool) -> Message | None:
        """End the run, and return the request that commits or validates it. One read request alone needs no validation."""
        self._check_process()
        self._is_finished = True
        # Inconsistent reads can cause any failure of a later read, except a transient one.
        if self._read_error and (self._read_error.is_transient or not self._conditions):
            return None
        operations = [] if discards_writes else self._operations
        if not operations and self._request_count <= 1:
            return None
        return {"conditions": self._conditions, "operations": operations}

    def _check_reads(self) -> None:
        if self._read_error:
            raise self._read_error

    def _check_process(self) -> None:
        if self._process_id != os.getpid():
            raise RuntimeError(f"the transaction of process {self._process_id} is used in a forked process; start another there")

    def _check_active(self) -> None:
        self._check_process()
        if self._is_finished:
            raise QGraphError("invalid_argument", "the transaction is used after its function has returned")

    def _check_readable(self) -> None:
        self._check_active()
        if self._operations:
            self._read_error = QGraphError("invalid_argument", "a read follows a write, which it would not see; read first")
            raise self._read_error

    def _send_read(self, path: str, request: Message) -> Message:
        self._check_readable()
        self._request_count += 1
        try:
            return self._transport.send_until_answered(path, request, self._deadline)
        except QGraphError as error:
            self._read_error = error  # the run must not commit, even if its function ignores the error
            raise

    def _read_page(self, request: Message) -> Page:
        is_keys_only = request.get("keys_only") or request.get("keysOnly")
        if is_keys_only and self._validates_listed_objects:
            request = {name: value for name, value in request.items() if name not in ("keys_only", "keysOnly")}
        response = self._send_read("query", request)
        self._conditions.append({"query": {"request": request, "version": response["version"]}})
        self._has_unvalidated_objects |= len(response["objects"]) < len(response["keys"])
        return Page(response["keys"], [] if is_keys_only else [decode_object(each) for each in response["objects"]], response["cursor"])

    def _record_objects(self, response: Message) -> list[Object]:
        objects = [decode_object(message) for message in response["objects"]]
        for each in objects:
            # If an earlier read has another version, both conditions cannot hold, so the function is rerun.
            if self._objects.get(each.key) != each:
                self._conditions.append({"key": each.key, "version": each.version})
            self._objects[each.key] = each
        return objects

    def _write(self, kind: str, operation: Message) -> None:
        self._check_active()
        if self._is_read_only:
            raise QGraphError("invalid_argument", f"write of key {operation['key']!r} in a view")
        self._operations.append({kind: operation})


def list_strings(name: str, strings: Iterable[str]) -> list[str]:
    if isinstance(strings, str):
        raise TypeError(f"{name} is the string {strings!r}, expected a list of strings")
    return list(strings)
