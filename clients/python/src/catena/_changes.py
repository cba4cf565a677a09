"""What a change feed asks for, and its transactions."""

from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Literal

from ._errors import invalid
from ._ids import ExpiringId, NamedId, RequestId
from ._input import Bytes, check_int, check_name, check_time, check_type, to_bytes, to_list
from ._query import Item, Value, content_of, deadline_of, value_of
from .v1 import catena_pb2 as pb


@dataclass(frozen=True, slots=True)
class Cursor:
    """The place after a batch. Store its text to go on from there later."""

    text: str


Start = Literal["now", "oldest", "snapshot"] | datetime | Cursor


@dataclass(frozen=True, slots=True, kw_only=True)
class Feed:
    """Which transactions a feed has. A cursor keeps the partition or the share, but not the prefixes."""

    partition: str | None = None
    share: tuple[int, int] | None = None
    """`(0, 4)` is the first of four consumers, which divide the partitions."""
    partition_prefixes: Sequence[str] | None = None
    prefix: Bytes = b""
    """Only the transactions that change a key with this prefix."""


@dataclass(frozen=True, slots=True)
class Change(Item):
    """A key with its new value. After a delete it does not exist."""

    prefix_deleted: bool
    """Every key that starts with this one was deleted."""
    omitted: int | None
    """The length of a large value that has since been replaced, and is no longer kept. Its bytes are empty."""
    added: int | None
    """By how much a counter has changed, if the transaction has read it."""
    old: Value | None
    """Otherwise the value before, if the transaction has read it and it is small."""
    moved_from: bytes | None


@dataclass(frozen=True, slots=True)
class Transaction:
    """What one commit did to one partition. Names that are not UTF-8 have replacement characters."""

    partition: str
    version: int
    time: datetime
    id: RequestId | None
    """A snapshot and an expiry have none."""
    partitions: list[str]
    """All partitions of a commit that named several, its home first."""
    snapshot: bool
    """This is no transaction, but some keys of the partition as of the version."""
    expired: bool
    """The cluster has deleted the keys because their deadlines had passed."""
    restored: bool
    """A part of the restore of the partition. The first deletes all keys, and the last has no changes."""
    changes: list[Change]


@dataclass(frozen=True, slots=True)
class Batch:
    transactions: list[Transaction]
    """Those of one partition are in the order in which they were applied. There may be none."""
    cursor: Cursor
    caught_up: bool
    """Whether the cursor is past all that had committed before the feed was opened, and past any snapshot."""


def encode_feed(start: Start, feed: Feed) -> pb.ChangesRequest:
    request = pb.ChangesRequest(binary=True, prefix_raw=to_bytes("prefix", check_type("feed", feed, Feed).prefix) or None)
    if isinstance(start, Cursor):
        request.cursor = check_name("cursor", start.text)
    elif isinstance(start, datetime):
        request.since.FromDatetime(check_time("start", start))
    elif start in ("now", "oldest", "snapshot"):
        setattr(request, start, True)
    else:
        raise invalid('the start of a feed must be "now", "oldest", "snapshot", a datetime or a Cursor')
    if feed.partition is not None:
        request.partition = check_name("partition", feed.partition)
    if feed.share is not None:
        if len(check_type("share", feed.share, tuple)) != 2:
            raise invalid("the share must be a pair, such as (0, 4)")
        request.shares = check_int("number of shares", feed.share[1], 1, 2**32 - 1)
        request.share = check_int("share", feed.share[0], 0, request.shares - 1)
    if feed.partition_prefixes is not None:
        if not (prefixes := to_list("prefixes of partitions", feed.partition_prefixes)):
            raise invalid("the list of prefixes of partitions is empty")
        request.partition_prefixes.extend([check_name("prefix of partitions", prefix) for prefix in prefixes])
    return request


def _change_of(change: pb.Change, version: int) -> Change:
    content = content_of(change)
    return Change(
        content,
        0 if content is None else change.version or version,
        deadline_of(change),
        change.key_raw or change.key.encode(),
        change.prefix_deleted,
        change.omitted if change.HasField("omitted") else None,
        change.added if change.HasField("added") else None,
        value_of(change.old) if change.HasField("old") else None,
        change.moved_from_raw or change.moved_from.encode() or None,
    )


def _id_of(txn: pb.Transaction) -> RequestId | None:
    text = txn.id or txn.id_raw.decode(errors="replace")
    if not text:
        return None
    # Replacement characters can take a name past the limit, and no ID that the cluster has taken may stop a feed.
    id = object.__new__(ExpiringId if txn.id_expires else NamedId)
    for field, value in ({"uuid": text} if txn.id_expires else {"name": text, "keep": None}).items():
        object.__setattr__(id, field, value)
    assert isinstance(id, ExpiringId | NamedId)
    return id


def _transaction_of(txn: pb.Transaction) -> Transaction:
    return Transaction(
        txn.partition or txn.partition_raw.decode(errors="replace"),
        txn.version,
        txn.time.ToDatetime(UTC),
        _id_of(txn),
        [*txn.partitions, *(name.decode(errors="replace") for name in txn.partitions_raw)],
        txn.snapshot,
        txn.expired,
        txn.restored,
        [_change_of(change, txn.version) for change in txn.changes],
    )


def batch_of(page: pb.ChangesResponse, caught_up: bool) -> Batch:
    return Batch([_transaction_of(txn) for txn in page.transactions], Cursor(page.cursor), caught_up)
