"""Watches that continue across the failure of a server."""

import contextlib
import json
import os
import time
from collections.abc import Generator
from dataclasses import dataclass

from .callbacks import list_signal_handlers
from .connections import is_connection_error
from .errors import QGraphError, parse_error
from .objects import Message, Object, Totals, decode_object, decode_totals
from .transport import Backoff, Transport

_SILENCE_SECONDS = 25  # servers send a heartbeat every 10 s


@dataclass(frozen=True, slots=True)
class Frame:
    """The changes of whole transactions.

    If is_initial, it has every watched object, and replaces all earlier frames. That recurs after a failover, a token's expiry or a fork.
    members lists a live query's keys if they have changed, and removed those that have left. totals is set for a count or a sum.
    """

    is_initial: bool
    objects: list[Object]
    counters: dict[tuple[str, str], int]
    members: list[str] | None
    removed: list[str]
    totals: Totals | None


def generate_frames(transport: Transport, request: Message, timeout_seconds: float) -> Generator[Frame, None, None]:
    backoff, silent_count = None, 0
    while True:
        has_frame = False
        try:
            with contextlib.closing(_read_stream(transport, request)) as frames:
                for frame in frames:
                    backoff, silent_count, has_frame = None, 0, True
                    yield frame
        except QGraphError as error:
            # A stream ends with a denial when its token expires. The next one has the current token, or reports a lasting denial.
            if not (error.is_transient or (has_frame and error.code == "permission_denied")):
                raise
            # A silent server can use up all of timeout_seconds, so that starts again until every server could have been tried.
            if isinstance(error.__cause__, TimeoutError) and (silent_count := silent_count + 1) < transport.server_count:
                backoff = None
            backoff = backoff or Backoff(time.monotonic() + timeout_seconds)
            backoff.wait_or_raise(error)


def _read_stream(transport: Transport, request: Message) -> Generator[Frame, None, None]:
    """Yield the frames of one stream. Return if a forked process resumes this, because the stream belongs to its parent."""
    process_id, connection_error = os.getpid(), None
    server_index, response = transport.open_stream("watch", request, _SILENCE_SECONDS)
    with response:
        error = QGraphError("unavailable", "the server has ended the watch")
        handlers = list_signal_handlers()
        try:
            for line in response:
                if line.isspace() or not line.endswith(b"\n"):  # a heartbeat, or the truncated end of the stream
                    continue
                message = json.loads(line)
                if "error" in message:
                    error = parse_error(message["error"])
                    break
                yield _decode_frame(message)
                handlers = list_signal_handlers()
                if process_id != os.getpid():
                    return
        except Exception as cause:
            if not is_connection_error(cause, handlers):
                raise
            error, connection_error = QGraphError("unavailable", f"the watch's connection has failed: {cause!r}"), cause
    transport.leave_server(server_index, is_silent=isinstance(connection_error, TimeoutError))
    raise error from connection_error


def _decode_frame(message: Message) -> Frame:
    return Frame(
        is_initial=message["initial"],
        objects=[decode_object(each) for each in message["objects"]],
        counters={(each["key"], each["counter"]): int(each["value"]) for each in message["counters"]},
        members=message["members"] if message["membersChanged"] else None,
        removed=message["removed"],
        totals=decode_totals(message["totals"]) if message.get("totals") else None,
    )
