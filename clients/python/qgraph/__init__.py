"""A client for qgraph's HTTP API. README.md describes its use."""

from .client import CallResult, Client
from .consumer import Change, CommittedTransaction
from .errors import PendingError, QGraphError
from .objects import Object, Page, Ref, Totals
from .transaction import Transaction
from .watch import Frame

__all__ = [
    "CallResult",
    "Change",
    "Client",
    "CommittedTransaction",
    "Frame",
    "Object",
    "Page",
    "PendingError",
    "QGraphError",
    "Ref",
    "Totals",
    "Transaction",
]
