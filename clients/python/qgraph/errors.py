"""The client's exceptions."""

from typing import Any

_TRANSIENT_CODES = frozenset({"unavailable", "resource_exhausted", "deadline_exceeded", "canceled", "unknown"})


class QGraphError(Exception):
    """A failed request. From a commit or a call, it means that nothing was committed.

    code is one of the HTTP API's, such as "not_found". failure is the API's Failure detail, or empty.
    """

    def __init__(self, code: str, message: str, failure: dict[str, Any] | None = None) -> None:
        super().__init__(code, message, failure)
        self.code = code
        self.message = message
        self.failure = failure or {}

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def is_transient(self) -> bool:
        """Whether the same request can succeed later, or on another server."""
        return self.code in _TRANSIENT_CODES and not self.failure.get("functionCode")


class PendingError(Exception):
    """The outcome of a commit or a call is unknown. Pass idempotency_key to Client.resolve within 24 hours.

    It is no QGraphError, so a handler for those cannot mistake it for a failure.
    """

    def __init__(self, idempotency_key: str) -> None:
        super().__init__(idempotency_key)
        self.idempotency_key = idempotency_key

    def __str__(self) -> str:
        return f"the outcome is unknown; resolve the idempotency key {self.idempotency_key!r}"


class UnknownOutcomeError(QGraphError):
    """A request that a server may have received got no definite answer."""


class NoResponseError(UnknownOutcomeError):
    """A request's connection has failed or timed out before the end of the response."""


class ConnectError(QGraphError):
    """No connection to a server could be opened, or it answered no health check, so the request was not sent."""


def parse_error(body: dict[str, Any]) -> QGraphError:
    """Return the exception for the body of an error response."""
    failure: dict[str, Any] = next((detail.get("debug", {}) for detail in body.get("details", [])), {})
    # The server refuses a bad request or credential before it starts a transaction, without a detail.
    is_definite = failure.get("outcome") == "OUTCOME_NOT_COMMITTED" or (
        not failure and body["code"] in ("invalid_argument", "unauthenticated", "permission_denied")
    )
    return (QGraphError if is_definite else UnknownOutcomeError)(body["code"], body.get("message", ""), failure)
