"""The client: the retry loop of transactions, and the resolution of unknown outcomes."""

import ssl
import threading
import time
import uuid
from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass
from typing import Any, Self, TypeVar, cast

from .callbacks import is_from_signal_handler, list_signal_handlers, require_completion
from .consumer import CommittedTransaction, run_worker
from .errors import PendingError, QGraphError
from .objects import Message, copy_request, decode_content, encode_content
from .transaction import Transaction
from .transport import Backoff, Delivery, Transport
from .watch import Frame, generate_frames

Result = TypeVar("Result")


@dataclass(frozen=True, slots=True)
class CallResult:
    """The result of a committed call. is_duplicate is set if an earlier request with its idempotency key had committed."""

    value: bytes
    is_duplicate: bool


class Client:
    """A client of one cluster. It is safe for concurrent use by threads, and in forked processes.

    urls are servers' HTTP addresses, or a load balancer's. token may be a function, which is called for each request.
    timeout is the seconds for which an operation is retried.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | Callable[[], str] | None = None,
        ssl_context: ssl.SSLContext | None = None,
        timeout: float = 10,
    ) -> None:
        if not timeout > 0:
            raise ValueError(f"timeout is {timeout}, expected a positive number of seconds")
        self._transport = Transport([urls] if isinstance(urls, str) else urls, token, ssl_context)
        self._timeout_seconds = timeout

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the idle connections."""
        self._transport.close()

    def update(self, function: Callable[[Transaction], Result], *, annotation: str = "") -> Result:
        """Run function as a transaction, and return its result once that has committed. It is rerun after a conflict.

        The change feed shows annotation with the transaction.
        function must be synchronous.
        Raise PendingError if the outcome is unknown. After any other Exception, nothing was committed.
        """
        return self._run_transaction(function, annotation, is_read_only=False)

    def view(self, function: Callable[[Transaction], Result]) -> Result:
        """Run function as a read-only transaction."""
        return self._run_transaction(function, "", is_read_only=True)

    def call(
        self, name: str, key: str, argument: str | bytes = b"", *, idempotency_key: str | None = None, annotation: str = ""
    ) -> CallResult:
        """Run a deployed function at the leader of key. Errors are as in update.

        Of all calls with one idempotency_key, at most one commits, and the others return its result.
        """
        request = {"name": name, "key": key, "annotation": annotation, **encode_content("argument", argument)}
        deadline = self._get_deadline()
        try:
            response = self._commit_once("call", request, deadline, idempotency_key)
        except QGraphError as error:
            is_denial = error.code == "permission_denied" and not error.failure.get("functionCode")
            if idempotency_key is not None or not is_denial or "with an idempotency key" not in error.message:
                raise
            # Only a caller whose function cannot write is denied a key, so its call is safe to repeat.
            response = self._transport.send_until_answered("call", request, deadline)
        return CallResult(decode_content("result", response), idempotency_key is not None and response["duplicate"])

    def resolve(self, idempotency_key: str) -> bytes | None:
        """Return the result of a pending call, b"" for a committed update, or None if it has not committed and never will."""
        response = self.send_request("resolve", {"idempotencyKey": idempotency_key})
        return decode_content("result", response) if response["committed"] else None

    def watch(self, **fields: Any) -> Generator[Frame, None, None]:
        """Yield frames until the generator is closed. fields are those of the API's WatchRequest, such as keys or query.

        Raise "unavailable" if no server continues the watch within the timeout.
        """
        return generate_frames(self._transport, copy_request(fields), self._timeout_seconds)

    def consume(
        self,
        name: str,
        handle_batch: Callable[[list[CommittedTransaction]], object],
        *,
        partition: int | None = None,
        stop: threading.Event | None = None,
    ) -> None:
        """Pass a consumer's transactions to handle_batch, at least once each, until stop is set. It outlasts outages.

        A batch is acknowledged when handle_batch, which must be synchronous, returns.
        An exception releases the batch, and is raised. A consumer with several partitions needs a worker for each.
        """
        run_worker(self._transport, {"consumer": name, "partition": partition}, handle_batch, stop or threading.Event())

    def send_request(self, path: str, request: Message) -> Message:
        """Post request to /v1/path until a server answers, and return the response. It must be safe to repeat."""
        if path in ("commit", "call"):
            raise ValueError(f"a repeated {path} could apply twice; use update or call")
        return self._transport.send_until_answered(path, request, self._get_deadline())

    def _get_deadline(self) -> float:
        return time.monotonic() + self._timeout_seconds

    def _run_transaction(self, function: Callable[[Transaction], Result], annotation: str, is_read_only: bool) -> Result:
        deadline = self._get_deadline()
        backoff, validates_listed_objects = Backoff(deadline), False
        while True:
            transaction = Transaction(self._transport, deadline, is_read_only, validates_listed_objects)
            try:
                result, conflict = self._run_once(function, transaction, annotation, deadline)
            except QGraphError as error:
                # An object of a keys_only page may have left the credential's range and returned, which fails no condition.
                if error.code != "permission_denied" or not transaction._has_unvalidated_objects:
                    raise
                validates_listed_objects = True
                continue
            if not conflict:
                return cast(Result, result)
            backoff.wait_or_raise(conflict)

    def _run_once(
        self, function: Callable[[Transaction], Result], transaction: Transaction, annotation: str, deadline: float
    ) -> tuple[Result | None, QGraphError | None]:
        """Return the result of function, and the conflict that requires a rerun, if any."""
        handlers = list_signal_handlers()
        try:
            result = function(transaction)
            require_completion("function", result, may_be_lazy=transaction._is_read_only)
            transaction._check_reads()
            request = transaction._finish(discards_writes=False)
        except Exception as error:
            request = transaction._finish(discards_writes=True)
            if is_from_signal_handler(error, handlers):
                raise
            # The reads of a run can be from different states, so an exception counts only if they were consistent.
            if conflict := self._find_conflict(request, "", deadline):
                return None, conflict
            transaction._check_reads()
            raise
        return result, self._find_conflict(request, annotation, deadline)

    def _find_conflict(self, request: Message | None, annotation: str, deadline: float) -> QGraphError | None:
        """Commit request, if any. Return the error if one of its conditions has failed."""
        if not request:
            return None
        try:
            if request["operations"]:
                self._commit_once("commit", {**request, "annotation": annotation}, deadline, None)
            else:
                self._transport.send_until_answered("commit", request, deadline)
        except QGraphError as error:
            if error.failure.get("failedConditions"):
                return error
            if error.code == "permission_denied" and not request["operations"]:  # a condition's object has left the credential's range
                return error
            # A server can report these before it checks the conditions, and inconsistent reads can cause them.
            may_be_stale = error.code in ("permission_denied", "invalid_argument") and request["conditions"] and request["operations"]
            if may_be_stale and self._find_conflict({**request, "operations": []}, "", deadline):
                return error
            raise
        return None

    def _commit_once(self, path: str, request: Message, deadline: float, caller_key: str | None) -> Message:
        """Repeat request under one idempotency key, so that it commits at most once."""
        if caller_key == "":
            raise ValueError("idempotency_key is empty")
        key, delivery = caller_key or uuid.uuid4().hex, Delivery()
        try:
            return self._transport.repeat_request(path, {**request, "idempotencyKey": key}, deadline, delivery)
        except Exception as error:  # also one of the token function, or of a signal handler, which resolving must not delay
            if not (delivery.is_in_flight or delivery.has_unknown_outcome):
                raise
            # An earlier request may still be on its way. Resolving cancels the key, which the caller may need for a retry.
            if caller_key is not None or not isinstance(error, QGraphError):
                raise PendingError(key) from error
            response = self._resolve_own_key(key, deadline)
            if response["committed"]:
                return response
            if error.code == "unknown":  # its code, message and failure say that the attempt may commit
                raise QGraphError("deadline_exceeded", "the request has not committed within the timeout, and never will") from None
            raise QGraphError(error.code, error.message, error.failure) from None

    def _resolve_own_key(self, key: str, deadline: float) -> Message:
        try:
            return self._transport.send_until_answered("resolve", {"idempotencyKey": key}, max(deadline, time.monotonic() + 1))
        except Exception as error:
            raise PendingError(key) from error
