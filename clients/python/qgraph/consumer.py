"""A worker of a consumer of the change feed."""

import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from .callbacks import require_completion
from .errors import QGraphError
from .objects import Message, Object, decode_object
from .transport import FIRST_TIMEOUT_SECONDS, MAX_SERVER_TIMEOUT_SECONDS, Delivery, Transport

_LEASE_SECONDS = 10
_RENEWAL_INTERVAL_SECONDS = _LEASE_SECONDS / 4
_LEASE_REQUEST_TIMEOUT_SECONDS = 1  # so that a request gets past two silent servers well before the lease expires
_RECEIVE_WAIT_SECONDS = 1  # bounds the time until a worker notices its stop event


@dataclass(frozen=True, slots=True)
class Change:
    """What a transaction has done to one object.

    object is None unless the value and references were written, and previous unless the feed retains previous values.
    """

    key: str
    is_deleted: bool
    object: Object | None
    adds: dict[str, int]
    previous: Object | None


@dataclass(frozen=True, slots=True)
class CommittedTransaction:
    """A transaction of the feed, which its cursor identifies. time is in RFC 3339."""

    cursor: str
    time: str
    principal: str
    annotation: str
    changes: list[Change]


def run_worker(
    transport: Transport, request: Message, handle_batch: Callable[[list[CommittedTransaction]], object], stop: threading.Event
) -> None:
    request = {**request, "waitMs": _RECEIVE_WAIT_SECONDS * 1000, "leaseMs": _LEASE_SECONDS * 1000}
    # A receive that has timed out may hold the lease, so its repetition gets an empty page. The timeout must outlast that.
    timeout_seconds = FIRST_TIMEOUT_SECONDS
    while not stop.is_set():
        start, delivery = time.monotonic(), Delivery()
        deadline = start + max(_LEASE_SECONDS, timeout_seconds + _RECEIVE_WAIT_SECONDS)
        try:
            response = transport.send_until_answered("changes/receive", request, deadline, _RECEIVE_WAIT_SECONDS, timeout_seconds, delivery)
        except QGraphError as error:
            if error.is_transient:
                continue
            raise
        finally:
            if delivery.has_timed_out:
                timeout_seconds = min(2 * (timeout_seconds + _RECEIVE_WAIT_SECONDS), MAX_SERVER_TIMEOUT_SECONDS)
        if response["transactions"]:
            timeout_seconds = max(FIRST_TIMEOUT_SECONDS, min(timeout_seconds, 2 * (time.monotonic() - start)))
            with _hold_lease(transport, {"consumer": request["consumer"], "lease": response["lease"]}, start):
                require_completion("handle_batch", handle_batch([_decode_transaction(message) for message in response["transactions"]]))


@contextlib.contextmanager
def _hold_lease(transport: Transport, lease: Message, receive_start: float) -> Iterator[None]:
    """Renew lease while the block runs. Then acknowledge it, or release it if the block has raised an exception.

    Renewals are timed from the start of the previous request, so a failed or slow one is followed by the next at once.
    A process that the block forks does neither, because its parent may still be handling the batch.
    """

    def send_request(verb: str, deadline: float) -> None:
        # If this fails, the lease expires and its batch is delivered again. The next receive reports a lasting cause.
        with contextlib.suppress(QGraphError):
            transport.send_until_answered("changes/" + verb, lease, deadline, first_timeout_seconds=_LEASE_REQUEST_TIMEOUT_SECONDS)

    def renew_until_finished() -> None:
        next_renewal = receive_start + _RENEWAL_INTERVAL_SECONDS
        while not finished.wait(next_renewal - time.monotonic()):
            next_renewal = time.monotonic() + _RENEWAL_INTERVAL_SECONDS
            send_request("renew", next_renewal)

    finished, verb, process_id = threading.Event(), "release", os.getpid()
    renewer = threading.Thread(target=renew_until_finished, name="qgraph-lease", daemon=True)
    renewer.start()
    try:
        yield
        if process_id != os.getpid():
            raise RuntimeError(f"handle_batch has returned in a forked process, but its batch belongs to process {process_id}")
        verb = "acknowledge"
    finally:
        if process_id == os.getpid():
            finished.set()
            send_request(verb, time.monotonic() + _LEASE_SECONDS)
            renewer.join()


def _decode_transaction(message: Message) -> CommittedTransaction:
    changes = [
        Change(
            key=each["key"],
            is_deleted=each["deleted"],
            object=decode_object(each["object"]) if each.get("object") else None,
            adds={name: int(delta) for name, delta in each["adds"].items()},
            previous=decode_object(each["previous"]) if each.get("previous") else None,
        )
        for each in message["changes"]
    ]
    return CommittedTransaction(message["cursor"], message["time"], message["principal"], message["annotation"], changes)
