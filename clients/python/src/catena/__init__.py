"""The client of Catena, a transactional key-value store. `AsyncClient` is for asyncio, and `Client` for threads."""

from ._blocking import Client, Run
from ._changes import Batch, Change, Cursor, Feed, Transaction
from ._client import AsyncClient
from ._conditions import Condition, absent, at_least, at_most, exists, range_is, value_is, version_is
from ._errors import CatenaError, Conflict, Invalid, Refused, Retryable, TooOld, Unknown, WrongCluster
from ._ids import ExpiringId, NamedId, RequestId
from ._net.dialer import Tls
from ._query import Item, Page, Place, Scan, Snapshot, Value
from ._run import AsyncRun
from ._txn import Operations, Result, Txn

__all__ = [
    "AsyncClient", "AsyncRun", "Batch", "CatenaError", "Change", "Client", "Condition", "Conflict", "Cursor", "ExpiringId",
    "Feed", "Invalid", "Item", "NamedId", "Operations", "Page", "Place", "Refused", "RequestId", "Result", "Retryable", "Run",
    "Scan", "Snapshot", "Tls", "TooOld", "Transaction", "Txn", "Unknown", "Value", "WrongCluster",
    "absent", "at_least", "at_most", "exists", "range_is", "value_is", "version_is",
]  # fmt: skip
