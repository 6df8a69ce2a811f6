"""HTTP connections that pass on the exceptions of signal handlers."""

import http.client
import json
import socket

from .callbacks import is_from_signal_handler, list_signal_handlers


class Connection(http.client.HTTPConnection):
    """Tries a host's addresses itself, because socket.create_connection drops every OSError but the last, also a signal handler's."""

    def connect(self) -> None:
        host, entries = self.host, socket.getaddrinfo(self.host, self.port, type=socket.SOCK_STREAM)
        handlers = list_signal_handlers()
        try:
            for entry in entries:
                self.host, _ = socket.getnameinfo(entry[4], socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)  # with an IPv6 scope
                try:
                    return super().connect()
                except OSError as error:
                    if entry is entries[-1] or not is_connection_error(error, handlers):
                        raise
        finally:
            self.host = host


class TLSConnection(http.client.HTTPSConnection, Connection):
    """Runs Connection.connect, and then the handshake, which verifies the host's name."""


def is_connection_error(error: BaseException, earlier_handlers: list[object]) -> bool:
    """Report whether error is that of a failed connection, or of a truncated response."""
    is_possible = isinstance(error, OSError | http.client.HTTPException | json.JSONDecodeError | UnicodeDecodeError)
    return is_possible and not is_from_signal_handler(error, earlier_handlers)
