"""What a read asks for, and what it returns."""

from collections.abc import Iterable
from dataclasses import KW_ONLY, dataclass, replace
from datetime import datetime
from typing import NamedTuple

from ._conditions import Condition, placed, range_is
from ._errors import invalid
from ._input import EPOCH, MILLISECOND, Bytes, check_int, check_name, check_type, to_bytes, to_list
from .v1 import catena_pb2 as pb

MAX_LIMIT = 2**32 - 1


class Place(NamedTuple):
    """A key of any partition."""

    partition: str
    key: Bytes


@dataclass(frozen=True, slots=True)
class Scan:
    """The keys that have the prefix, from `start` up to but not including `end`. What is empty or 0 sets no bound."""

    prefix: Bytes = b""
    _: KW_ONLY
    start: Bytes = b""
    end: Bytes = b""
    limit: int = 0
    reverse: bool = False
    count: bool = False
    """In a `read`, the page then has no items."""
    partition: str | None = None
    """In a `read`, where the keys are, if not in the read's own partition."""

    def __post_init__(self) -> None:
        for bound in ("prefix", "start", "end"):
            to_bytes(bound, getattr(self, bound))
        check_int("limit", self.limit, 0, MAX_LIMIT)
        check_type("option reverse", self.reverse, bool)
        check_type("option count", self.count, bool)
        if self.partition is not None:
            check_name("partition", self.partition)


def scan_before(scan: Scan, next: bytes) -> Scan:
    """The part of a scan that a page has covered."""
    return replace(scan, start=next) if scan.reverse else replace(scan, end=next)


def scan_after(scan: Scan, next: bytes) -> Scan:
    """The part of a scan that a page has left."""
    return replace(scan, end=next) if scan.reverse else replace(scan, start=next)


@dataclass(frozen=True, slots=True)
class Value:
    """What a key holds. A property raises `TypeError` if that is of another kind than it returns."""

    content: bytes | int | None
    """Bytes, a counter, or None for a missing key."""
    version: int
    """It is 0 for a missing key."""
    expires_at: datetime | None

    @property
    def exists(self) -> bool:
        return self.content is not None

    @property
    def counter(self) -> int:
        """A missing counter is 0."""
        if isinstance(self.content, bytes):
            raise TypeError("the key holds bytes, not a counter")
        return self.content or 0

    @property
    def data(self) -> bytes | None:
        if isinstance(self.content, int):
            raise TypeError("the key holds a counter, not bytes")
        return self.content

    @property
    def text(self) -> str | None:
        """The bytes, which must be UTF-8."""
        return None if self.data is None else self.data.decode()


@dataclass(frozen=True, slots=True)
class Item(Value):
    """A key as a read found it."""

    key_bytes: bytes

    @property
    def key(self) -> str:
        """The key, which must be UTF-8."""
        return self.key_bytes.decode()


@dataclass(frozen=True, slots=True)
class Page:
    items: list[Item]
    count: int
    """The number of keys that it covers."""
    next: bytes | None
    """The `start` of the next page, or after a reverse scan its `end`, if there is one."""
    guard: Condition
    """The condition that the page is still true. It is about the page's partition, wherever it is added."""


@dataclass(frozen=True, slots=True)
class Snapshot:
    version: int
    """The newest commit of the shard that has the read's own partition."""
    items: list[Item]
    """One for each get."""
    pages: list[Page]
    """One for each scan."""


def _encode_read(home: str, get: Iterable[Bytes | Place], scans: list[Scan], guards: Iterable[Condition]) -> pb.Call:
    read = pb.ReadRequest(partition=check_name("partition", home), binary=True)
    places = [key if isinstance(key, Place) else Place(home, key) for key in to_list("keys", get)]
    # The node answers each list in turn, so the keys keep their order only in one.
    if all(place.partition == home for place in places):
        read.get_raw.extend(to_bytes("key", place.key) for place in places)
    else:
        for partition, key in places:
            read.get_in.add(partition=check_name("partition", partition), key_raw=to_bytes("key", key))
    for scan in scans:
        check_type("scan", scan, Scan)
        read.scan.add(
            prefix_raw=to_bytes("prefix", scan.prefix),
            start_raw=to_bytes("start", scan.start),
            end_raw=to_bytes("end", scan.end),
            limit=scan.limit,
            reverse=scan.reverse,
            count=scan.count,
            partition=None if scan.partition == home else scan.partition,
        )
    read.guards.extend([placed(guard, home, home) for guard in to_list("guards", guards)])
    return pb.Call(read=read)


def content_of(item: pb.Item | pb.Change) -> bytes | int | None:
    match item.WhichOneof("content"):
        case "counter":
            return item.counter
        case "value" | "value_raw" | "omitted":
            return item.value_raw or item.value.encode()
    return None


def deadline_of(item: pb.Item | pb.Change) -> datetime | None:
    if not item.HasField("expires_at_ms"):
        return None
    # A deadline may lie beyond the last year that Python has.
    return EPOCH + min(item.expires_at_ms, 253_402_300_799_999) * MILLISECOND


def value_of(item: pb.Item) -> Value:
    return Value(content_of(item), item.version, deadline_of(item))


def _item_of(item: pb.Item) -> Item:
    return Item(content_of(item), item.version, deadline_of(item), item.key_raw or item.key.encode())


def _page_of(page: pb.Page, home: str) -> Page:
    found = page.guard.range_is
    guard = range_is(found.start_raw or found.start, found.end_raw or found.end, found.digest)
    return Page(
        [_item_of(item) for item in page.items],
        page.count or len(page.items),
        (page.next_raw or page.next.encode()) if page.WhichOneof("more") else None,
        guard.in_partition(page.guard.partition or home),
    )


class Query:
    """A read, as its arguments were when it was made."""

    def __init__(
        self, home: str, get: Iterable[Bytes | Place], scan: Iterable[Scan], guards: Iterable[Condition], paged: bool
    ) -> None:
        self._home, self._scans, self._paged = home, to_list("scans", scan), check_type("option paged", paged, bool)
        self.call = _encode_read(home, get, self._scans, guards)

    def snapshot_of(self, reply: pb.ReadResponse) -> Snapshot:
        """The client checks the pages itself, since not every release of a node does."""
        pages = [_page_of(page, self._home) for page in reply.pages]
        for i, (scan, page) in enumerate(zip(self._scans, pages, strict=True)):
            if not self._paged and page.next is not None and not 0 < scan.limit <= page.count:
                advice = "use the client's scan, browse or count, or set paged and go on from each page's next"
                raise invalid(f"scan {i} is cut short after {page.count} keys, since one read can cover no more; {advice}")
        return Snapshot(reply.version, [_item_of(item) for item in reply.items], pages)
