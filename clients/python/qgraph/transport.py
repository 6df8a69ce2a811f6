"""HTTP requests to the servers of a cluster, with connection reuse, failover and backoff."""

import contextlib
import http.client
import json
import math
import os
import random
import selectors
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from urllib.parse import SplitResult, urlsplit

from .callbacks import list_signal_handlers
from .connections import Connection, TLSConnection, is_connection_error
from .errors import ConnectError, NoResponseError, QGraphError, UnknownOutcomeError, parse_error
from .forks import delay_forks
from .objects import Message, encode_json

_CONNECT_TIMEOUT_SECONDS = 2.0
_MAX_REQUEST_BYTES = 32 << 20
_MIN_TIMEOUT_SECONDS = 0.001
MAX_SERVER_TIMEOUT_SECONDS = 60.0
# How much longer than its server a request waits, so that the server's definite answer can arrive.
_RESPONSE_MARGIN_SECONDS = 1.0
# A request that takes longer is repeated on the next server, because its server may be paused.
FIRST_TIMEOUT_SECONDS = 2.0
# How long failover skips a server after its socket has timed out.
_SILENT_SERVER_SKIP_SECONDS = 10.0


class Backoff:
    """Waits with exponential growth and full jitter, up to a deadline on time.monotonic."""

    def __init__(self, deadline: float) -> None:
        self._deadline = deadline
        self._limit_seconds = 0.004

    def wait_or_raise(self, error: Exception) -> None:
        delay_seconds = random.uniform(0, self._limit_seconds)
        if time.monotonic() + delay_seconds >= self._deadline:
            raise error
        time.sleep(delay_seconds)
        self._limit_seconds = min(2 * self._limit_seconds, 0.5)


@dataclass(slots=True)
class Delivery:
    """What is known about the sends of one request: whether one awaits its response, has had no definite answer, or has timed out."""

    is_in_flight: bool = False
    has_unknown_outcome: bool = False
    has_timed_out: bool = False


class Transport:
    """Sends requests to one server until that fails, and then to the next. It is safe for concurrent use, and in a forked process."""

    def __init__(self, urls: Sequence[str], token: str | Callable[[], str] | None, ssl_context: ssl.SSLContext | None) -> None:
        self._urls = [_parse_url(url, has_credentials=token is not None or ssl_context is not None) for url in urls]
        if not self._urls:
            raise ValueError("urls is empty, expected at least one, such as http://127.0.0.1:7401")
        self._token = token
        self._ssl_context = ssl_context
        # Each has the ID of its process. If two processes shared a socket, they would read each other's responses.
        self._idle_connections: list[deque[tuple[int, http.client.HTTPConnection]]] = [deque() for _ in self._urls]
        self._server_index = random.randrange(len(self._urls))
        self._skip_deadlines = [-math.inf] * len(self._urls)

    @property
    def server_count(self) -> int:
        return len(self._urls)

    def close(self) -> None:
        for index in range(len(self._urls)):
            while connection := self._take_idle_connection(index):
                connection.close()

    def send_until_answered(
        self,
        path: str,
        request: Message,
        deadline: float,
        wait_seconds: float = 0,
        first_timeout_seconds: float = FIRST_TIMEOUT_SECONDS,
        delivery: Delivery | None = None,
    ) -> Message:
        """Repeat a request that is safe to repeat. wait_seconds is how long it asks the server to wait."""
        try:
            return self.repeat_request(path, request, deadline, delivery or Delivery(), first_timeout_seconds + wait_seconds)
        except UnknownOutcomeError as error:
            raise QGraphError(error.code, error.message, error.failure) from None

    def repeat_request(
        self, path: str, request: Message, deadline: float, delivery: Delivery, first_timeout_seconds: float = FIRST_TIMEOUT_SECONDS
    ) -> Message:
        """Send request until it succeeds, fails with an error that is not transient, or deadline passes."""
        body, backoff, timeout_seconds, silent_count = _encode_body(request), Backoff(deadline), first_timeout_seconds, 0
        while True:
            start, index = time.monotonic(), self._server_index
            try:
                if timeout_seconds > first_timeout_seconds and len(self._urls) > 1:  # a paused server would use up the longer timeout
                    self._probe_server(index, min(first_timeout_seconds, deadline - start))
                return self._send_once(index, path, body, min(timeout_seconds, deadline - time.monotonic()), delivery)
            except QGraphError as error:
                delivery.has_unknown_outcome |= isinstance(error, UnknownOutcomeError)
                delivery.has_timed_out |= _is_response_timeout(error)
                delivery.is_in_flight = False
                if not error.is_transient:
                    raise
                # Silence shows that the request needs more time only once every server has been tried.
                silent_count = silent_count + 1 if isinstance(error, NoResponseError | ConnectError) else 0
                if silent_count % len(self._urls) == 0:
                    timeout_seconds = max(timeout_seconds, 2 * (time.monotonic() - start))
                backoff.wait_or_raise(error)

    def open_stream(self, path: str, request: Message, silence_seconds: float) -> tuple[int, http.client.HTTPResponse]:
        """Return a server's index, and its response, which owns its connection. A read fails after silence_seconds without data."""
        index = self._server_index  # a server sends the header of a stream before it does any work
        return index, self._start_request(index, path, _encode_body(request), FIRST_TIMEOUT_SECONDS, silence_seconds, Delivery())[1]

    def leave_server(self, index: int, is_silent: bool) -> None:
        """Fail over to the next server that has not been silent recently, or else to the one whose silence is the oldest."""
        now, count = time.monotonic(), len(self._urls)
        if is_silent:
            self._skip_deadlines[index] = now + _SILENT_SERVER_SKIP_SECONDS
        if self._server_index == index:  # concurrent failures of one server advance once
            others = [(index + offset) % count for offset in range(1, count)]
            self._server_index = min(others, key=lambda other: max(now, self._skip_deadlines[other]), default=index)

    def _probe_server(self, index: int, timeout_seconds: float) -> None:
        """Raise ConnectError unless the server answers a health check, with any status."""
        timeout_seconds = max(_MIN_TIMEOUT_SECONDS, timeout_seconds)
        connection = self._acquire_connection(index, timeout_seconds)
        try:
            with self._close_on_error(index, connection):
                connection.sock.settimeout(timeout_seconds)
                connection.request("GET", self._urls[index].path.rstrip("/") + "/healthz")
                connection.getresponse().read()
        except NoResponseError as error:
            raise ConnectError(error.code, error.message) from error.__cause__
        self._idle_connections[index].append((os.getpid(), connection))

    def _send_once(self, index: int, path: str, body: bytes, timeout_seconds: float, delivery: Delivery) -> Message:
        """Send body at most once. Raise UnknownOutcomeError if it may have taken effect."""
        connection, response = self._start_request(index, path, body, timeout_seconds, None, delivery)
        with self._close_on_error(index, connection):
            message: Message = json.loads(response.read())
        self._idle_connections[index].append((os.getpid(), connection))
        return message

    def _start_request(
        self, index: int, path: str, body: bytes, timeout_seconds: float, silence_seconds: float | None, delivery: Delivery
    ) -> tuple[http.client.HTTPConnection, http.client.HTTPResponse]:
        """Return once a header with status 200 has arrived. silence_seconds is the timeout of a stream's body, and otherwise None."""
        headers = {"Content-Type": "application/json"}
        timeout_seconds = max(_MIN_TIMEOUT_SECONDS, min(timeout_seconds, MAX_SERVER_TIMEOUT_SECONDS))
        if silence_seconds is not None:
            headers["Connection"] = "close"
        else:
            headers["Connect-Timeout-Ms"] = str(round(timeout_seconds * 1000))
        if self._token is not None:
            token = self._token() if callable(self._token) else self._token
            if not (token.isascii() and token.isprintable()):
                raise ValueError("token has a line break, or another character that is not printable ASCII")
            headers["Authorization"] = "Bearer " + token
        connection = self._acquire_connection(index, timeout_seconds)
        with self._close_on_error(index, connection):
            connected_socket = connection.sock  # the response to a stream takes it from connection
            connected_socket.settimeout(timeout_seconds + _RESPONSE_MARGIN_SECONDS)
            delivery.is_in_flight = True
            connection.request("POST", f"{self._urls[index].path.rstrip('/')}/v1/{path}", body, headers)
            response = connection.getresponse()
            if response.status == http.HTTPStatus.OK:
                if silence_seconds is not None and not response.isclosed():
                    connected_socket.settimeout(silence_seconds)
                return connection, response
            error = _parse_error_response(response.status, response.read())
        self._idle_connections[index].append((os.getpid(), connection))
        if error.is_transient:
            self.leave_server(index, is_silent=False)
        raise error

    def _take_idle_connection(self, index: int) -> http.client.HTTPConnection | None:
        while True:
            try:
                process_id, connection = self._idle_connections[index].pop()
            except IndexError:
                return None
            if process_id == os.getpid():
                return connection
            connection.close()  # only this process's descriptor; it sends nothing, also with TLS

    def _acquire_connection(self, index: int, timeout_seconds: float) -> http.client.HTTPConnection:
        while connection := self._take_idle_connection(index):
            if connection.sock and not _is_readable(connection.sock):  # an idle socket is readable once the server has closed it
                return connection
            connection.close()
        with delay_forks():
            return self._open_connection(index, timeout_seconds)

    def _open_connection(self, index: int, timeout_seconds: float) -> http.client.HTTPConnection:
        url, timeout_seconds = self._urls[index], min(timeout_seconds, _CONNECT_TIMEOUT_SECONDS)
        connection: http.client.HTTPConnection
        if url.scheme == "https":
            connection = TLSConnection(url.netloc, timeout=timeout_seconds, context=self._ssl_context)
        else:
            connection = Connection(url.netloc, timeout=timeout_seconds)
        try:
            with self._close_on_error(index, connection):
                connection.connect()
        except NoResponseError as error:
            raise ConnectError("unavailable", f"cannot connect to {url.geturl()}: {error.__cause__}") from error.__cause__
        return connection

    @contextlib.contextmanager
    def _close_on_error(self, index: int, connection: http.client.HTTPConnection) -> Iterator[None]:
        """Close connection if the block raises an exception. If the connection has failed, raise NoResponseError instead."""
        handlers = list_signal_handlers()
        try:
            yield
        except BaseException as cause:
            connection.close()
            if not is_connection_error(cause, handlers):
                raise
            self.leave_server(index, is_silent=isinstance(cause, TimeoutError))
            raise NoResponseError("unavailable", f"no complete response from {self._urls[index].geturl()}: {cause!r}") from cause


def _encode_body(request: Message) -> bytes:
    body = encode_json(request).encode()
    if len(body) > _MAX_REQUEST_BYTES:  # a server's refusal would have the code of an overload
        raise QGraphError("invalid_argument", f"too large: the request has {len(body)} bytes, over the limit of {_MAX_REQUEST_BYTES}")
    return body


def _is_response_timeout(error: QGraphError) -> bool:
    return error.code == "deadline_exceeded" or (isinstance(error, NoResponseError) and isinstance(error.__cause__, TimeoutError))


def _is_readable(connection: socket.socket) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(connection, selectors.EVENT_READ)
        return bool(selector.select(0))


def _parse_url(text: str, has_credentials: bool) -> SplitResult:
    url = urlsplit(text)
    if url.scheme not in ("http", "https") or not url.hostname:
        raise ValueError(f"URL {text!r} is not a server's HTTP address, such as http://127.0.0.1:7401")
    if has_credentials and url.scheme != "https":
        raise ValueError(f"URL {text!r} is not encrypted, but token and ssl_context need https")
    return url


def _parse_error_response(status: int, body: bytes) -> QGraphError:
    try:
        return parse_error(json.loads(body))
    except (ValueError, KeyError, AttributeError):  # a proxy's own response
        code = "unavailable" if status >= 500 or status in (408, 429) else "internal"
        return UnknownOutcomeError(code, f"HTTP status {status}: {body[:200]!r}")
