"""HTTP requests to the servers of a cluster, with connection reuse, failover and backoff."""

import http.client
import json
import random
import selectors
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable, Sequence
from urllib.parse import SplitResult, urlsplit

from .errors import QGraphError, UnknownOutcomeError, parse_error
from .objects import Message, encode_json

CONNECTION_ERRORS = (OSError, http.client.HTTPException)
_CONNECT_TIMEOUT_SECONDS = 2.0
_MAX_SERVER_TIMEOUT_SECONDS = 60.0
# How much longer than its server a request waits, so that the server's definite answer can arrive.
_RESPONSE_MARGIN_SECONDS = 1.0
# A read that takes longer is repeated on the next server, with twice the time, because its server may be paused.
FIRST_TIMEOUT_SECONDS = 2.0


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


class Transport:
    """Sends requests to one server until that fails, and then to the next. It is safe for concurrent use."""

    def __init__(self, urls: Sequence[str], token: str | Callable[[], str] | None, ssl_context: ssl.SSLContext | None) -> None:
        self._urls = [_parse_url(url, has_credentials=token is not None or ssl_context is not None) for url in urls]
        if not self._urls:
            raise ValueError("urls is empty, expected at least one, such as http://127.0.0.1:7401")
        self._token = token
        self._ssl_context = ssl_context
        self._idle_connections: list[deque[http.client.HTTPConnection]] = [deque() for _ in self._urls]
        self._server_index = random.randrange(len(self._urls))

    def close(self) -> None:
        for index in range(len(self._urls)):
            while connection := self._take_idle_connection(index):
                connection.close()

    def send_once(self, path: str, request: Message, timeout_seconds: float, before_send: Callable[[], None] | None = None) -> Message:
        """Send request at most once. Raise UnknownOutcomeError if it may have taken effect.

        before_send is called once the request is encoded and its connection is open.
        """
        index, connection, response = self._start_request(path, request, timeout_seconds, False, before_send)
        try:
            message: Message = json.loads(response.read())
        except (*CONNECTION_ERRORS, ValueError) as cause:
            raise self._abandon_connection(index, connection, cause) from cause
        self._idle_connections[index].append(connection)
        return message

    def send_until_answered(self, path: str, request: Message, deadline: float, wait_seconds: float = 0) -> Message:
        """Repeat a request that is safe to repeat. wait_seconds is how long it asks the server to wait."""
        backoff, timeout_seconds = Backoff(deadline), FIRST_TIMEOUT_SECONDS + wait_seconds
        while True:
            start = time.monotonic()
            try:
                return self.send_once(path, request, min(timeout_seconds, deadline - start))
            except QGraphError as error:
                definite_error = QGraphError(error.code, error.message, error.failure)
                if not error.is_transient:
                    raise definite_error from None
                backoff.wait_or_raise(definite_error)
            timeout_seconds = max(timeout_seconds, 2 * (time.monotonic() - start))

    def open_stream(self, path: str, request: Message, silence_seconds: float) -> http.client.HTTPResponse:
        """Return a response that owns its connection, and whose reads fail after silence_seconds without data."""
        return self._start_request(path, request, silence_seconds, is_stream=True)[2]

    def select_next_server(self) -> None:
        self._leave_server(self._server_index)

    def _start_request(
        self, path: str, request: Message, timeout_seconds: float, is_stream: bool, before_send: Callable[[], None] | None = None
    ) -> tuple[int, http.client.HTTPConnection, http.client.HTTPResponse]:
        body, headers = encode_json(request).encode(), {"Content-Type": "application/json"}
        timeout_seconds = max(0.001, min(timeout_seconds, _MAX_SERVER_TIMEOUT_SECONDS))
        if is_stream:
            headers["Connection"] = "close"
        else:
            headers["Connect-Timeout-Ms"] = str(round(timeout_seconds * 1000))
        if self._token is not None:
            token = self._token() if callable(self._token) else self._token
            if not (token.isascii() and token.isprintable()):
                raise ValueError("token has a line break, or another character that is not printable ASCII")
            headers["Authorization"] = "Bearer " + token
        index = self._server_index
        connection = self._acquire_connection(index, timeout_seconds)
        try:
            connection.sock.settimeout(timeout_seconds + _RESPONSE_MARGIN_SECONDS)
            if before_send:
                before_send()
            connection.request("POST", f"{self._urls[index].path.rstrip('/')}/v1/{path}", body, headers)
            response = connection.getresponse()
            if response.status == http.HTTPStatus.OK:
                return index, connection, response
            error = _parse_error_response(response)
        except CONNECTION_ERRORS as cause:
            raise self._abandon_connection(index, connection, cause) from cause
        except BaseException:  # from a signal handler
            connection.close()
            raise
        self._idle_connections[index].append(connection)
        if error.is_transient:
            self._leave_server(index)
        raise error

    def _take_idle_connection(self, index: int) -> http.client.HTTPConnection | None:
        try:
            return self._idle_connections[index].pop()
        except IndexError:
            return None

    def _acquire_connection(self, index: int, timeout_seconds: float) -> http.client.HTTPConnection:
        while connection := self._take_idle_connection(index):
            if connection.sock and not _is_readable(connection.sock):  # an idle socket is readable once the server has closed it
                return connection
            connection.close()
        url, timeout_seconds = self._urls[index], min(timeout_seconds, _CONNECT_TIMEOUT_SECONDS)
        if url.scheme == "https":
            connection = http.client.HTTPSConnection(url.netloc, timeout=timeout_seconds, context=self._ssl_context)
        else:
            connection = http.client.HTTPConnection(url.netloc, timeout=timeout_seconds)
        try:
            connection.connect()
        except OSError as cause:
            connection.close()
            self._leave_server(index)
            raise QGraphError("unavailable", f"cannot connect to {url.geturl()}: {cause}") from cause
        return connection

    def _abandon_connection(self, index: int, connection: http.client.HTTPConnection, cause: Exception) -> QGraphError:
        connection.close()
        self._leave_server(index)
        return UnknownOutcomeError("unavailable", f"no complete response from {self._urls[index].geturl()}: {cause!r}")

    def _leave_server(self, index: int) -> None:
        if self._server_index == index:  # concurrent failures of one server advance once
            self._server_index = (index + 1) % len(self._urls)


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


def _parse_error_response(response: http.client.HTTPResponse) -> QGraphError:
    body = response.read()
    try:
        return parse_error(json.loads(body))
    except (ValueError, KeyError, AttributeError):  # a proxy's own response
        code = "unavailable" if response.status >= 500 or response.status in (408, 429) else "internal"
        return UnknownOutcomeError(code, f"HTTP status {response.status}: {body[:200]!r}")
