"""Watches that continue across the failure of a server."""

import json
import time
from collections.abc import Generator, Iterator
from dataclasses import dataclass

from .errors import QGraphError, parse_error
from .objects import Message, Object, Totals, decode_object, decode_totals
from .transport import CONNECTION_ERRORS, Backoff, Transport

_SILENCE_SECONDS = 25  # servers send a heartbeat every 10 s


@dataclass(frozen=True, slots=True)
class Frame:
    """The changes of whole transactions.

    If is_initial, it has every watched object, and replaces all earlier frames. That recurs after a failover.
    members lists a live query's keys if they have changed, and removed those that have left. totals is set for a count or a sum.
    """

    is_initial: bool
    objects: list[Object]
    counters: dict[tuple[str, str], int]
    members: list[str] | None
    removed: list[str]
    totals: Totals | None


def generate_frames(transport: Transport, request: Message, timeout_seconds: float) -> Generator[Frame, None, None]:
    backoff = None
    while True:
        try:
            for frame in _read_stream(transport, request):
                backoff = None
                yield frame
        except QGraphError as error:
            if not error.is_transient:
                raise
            backoff = backoff or Backoff(time.monotonic() + timeout_seconds)
            backoff.wait_or_raise(error)


def _read_stream(transport: Transport, request: Message) -> Iterator[Frame]:
    with transport.open_stream("watch", request, _SILENCE_SECONDS) as response:
        error = QGraphError("unavailable", "the server has ended the watch")
        try:
            for line in response:
                if line.isspace() or not line.endswith(b"\n"):  # a heartbeat, or the truncated end of the stream
                    continue
                message = json.loads(line)
                if "error" in message:
                    error = parse_error(message["error"])
                    break
                yield _decode_frame(message)
        except CONNECTION_ERRORS as cause:
            error = QGraphError("unavailable", f"the watch's connection has failed: {cause!r}")
    transport.select_next_server()
    raise error


def _decode_frame(message: Message) -> Frame:
    return Frame(
        is_initial=message["initial"],
        objects=[decode_object(each) for each in message["objects"]],
        counters={(each["key"], each["counter"]): int(each["value"]) for each in message["counters"]},
        members=message["members"] if message["membersChanged"] else None,
        removed=message["removed"],
        totals=decode_totals(message["totals"]) if message.get("totals") else None,
    )
