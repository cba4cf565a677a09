"""One state of the data, with a run's changes on top."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from ._calls import Calls
from ._conditions import version_is
from ._errors import Invalid
from ._guards import Guards
from ._input import to_bytes
from ._query import MAX_LIMIT, Item, Page, Place, Query, Scan, Snapshot, scan_after, scan_before
from .v1 import catena_pb2 as pb


@dataclass(frozen=True, slots=True)
class _Origin:
    """How the changes make a key's content: from a stored key or else from what is written, and then by adding."""

    stored: tuple[str, bytes] | None = None
    written: bytes | int | None = None
    added: int | None = None


_MISSING = _Origin()


@dataclass(slots=True)
class _Overlay:
    """What the changes do to one partition."""

    changed: dict[bytes, _Origin] = field(default_factory=dict)
    deleted_prefixes: tuple[bytes, ...] = ()

    def changed_in(self, scan: Scan) -> list[bytes]:
        prefix, start, end = (to_bytes("bound", bound) for bound in (scan.prefix, scan.start, scan.end))
        return [key for key in self.changed if key.startswith(prefix) and start <= key and (not end or key < end)]


class View:
    """Each read revalidates all before it, so no two may be under way at once."""

    def __init__(self, calls: Calls, home: str) -> None:
        self.guards = Guards()
        # That of the last read in the home.
        self.version = 0
        self._calls, self._home = calls, home
        self._overlays: defaultdict[str, _Overlay] = defaultdict(_Overlay)
        # The stored keys that the guards cover.
        self._seen: dict[tuple[str, bytes], Item] = {}

    def apply(self, op: pb.Operation) -> None:
        """It takes each operation to succeed, since the commit is refused otherwise."""
        partition, key = op.partition or self._home, op.key_raw
        overlay, before = self._overlays[partition], self._origin(partition, key)
        match op.WhichOneof("action"):
            case "put_raw":
                overlay.changed[key] = _Origin(written=op.put_raw)
            case "set_counter":
                overlay.changed[key] = _Origin(written=op.set_counter)
            case "add" | "credit" | "spend":
                overlay.changed[key] = replace(before, added=(before.added or 0) + op.add + op.credit - op.spend)
            case "renew_ms" | "expire_at_ms" | "persist":
                overlay.changed[key] = before
            case "move_to_raw":
                self._overlays[op.to_partition or partition].changed[op.move_to_raw] = before
                overlay.changed[key] = _MISSING
            case "delete":
                overlay.changed[key] = _MISSING
            case "delete_prefix_raw" | "wipe_partition":
                prefix = op.delete_prefix_raw
                overlay.deleted_prefixes += (prefix,)
                overlay.changed = {key: origin for key, origin in overlay.changed.items() if not key.startswith(prefix)}

    async def get(self, partition: str, keys: list[bytes]) -> list[Item]:
        sources = dict.fromkeys(self._origin(partition, key).stored for key in keys)
        if wanted := [source for source in sources if source and source not in self._seen]:
            snapshot = await self._read(partition, [Place(*source) for source in wanted], [])
            for source, item in zip(wanted, snapshot.items, strict=True):
                self._seen[source] = item
                self.guards.add_key(source[0], version_is(item.key_bytes, item.version))
        return [self._item(partition, key) for key in keys]

    async def scan(self, partition: str, scan: Scan) -> list[Item]:
        found: list[Item] = []
        overlay, rest = self._overlays[partition], scan
        # The run may have deleted keys of a page. The first has room for the single ones, and pages double to pass the others.
        if scan.limit:
            removed = sum(overlay.changed[key] == _MISSING for key in overlay.changed_in(scan))
            rest = replace(scan, limit=min(scan.limit + removed, MAX_LIMIT))
        while True:
            page = await self._page(partition, rest)
            self._seen.update(((partition, item.key_bytes), item) for item in page.items)
            changed = overlay.changed_in(rest if page.next is None else scan_before(rest, page.next))
            keys = sorted({*changed, *(item.key_bytes for item in page.items)}, reverse=scan.reverse)
            found += [item for item in await self._get_in_parts(partition, keys) if item.exists]
            if page.next is None or 0 < scan.limit <= len(found):
                return found[: scan.limit or None]
            rest = replace(scan_after(rest, page.next), limit=2 * len(page.items) if scan.limit else 0)

    async def count_stored(self, partition: str, scan: Scan) -> int:
        """It leaves the run's changes out."""
        total, rest = 0, replace(scan, count=True, reverse=False)
        while True:
            page = await self._page(partition, rest)
            total += page.count
            if page.next is None or 0 < scan.limit <= total:
                return total
            rest = replace(scan_after(rest, page.next), limit=scan.limit and scan.limit - total)

    async def _get_in_parts(self, partition: str, keys: list[bytes]) -> list[Item]:
        """The values that the run has moved may not fit one reply, and their sizes are not known beforehand."""
        try:
            return await self.get(partition, keys)
        except Invalid:
            if not (half := len(keys) // 2):
                raise
        return await self._get_in_parts(partition, keys[:half]) + await self._get_in_parts(partition, keys[half:])

    async def _page(self, partition: str, scan: Scan) -> Page:
        [page] = (await self._read(partition, [], [replace(scan, partition=partition)])).pages
        self.guards.add_page(partition, page)
        return page

    async def _read(self, partition: str, get: Sequence[Place], scan: Sequence[Scan]) -> Snapshot:
        # The run's home should be the busiest partition. But a run that reads only one guest would hold its keys for nothing.
        home = self._home if self._home in self.guards.partitions else partition
        snapshot = await self._calls.read(Query(home, get, scan, self.guards.beside(len(get) + len(scan)), paged=True))
        if home == self._home:
            self.version = snapshot.version
        return snapshot

    def _origin(self, partition: str, key: bytes) -> _Origin:
        overlay = self._overlays[partition]
        return overlay.changed.get(key) or (_MISSING if key.startswith(overlay.deleted_prefixes) else _Origin((partition, key)))

    def _item(self, partition: str, key: bytes) -> Item:
        origin = self._origin(partition, key)
        if origin.stored and key not in self._overlays[partition].changed:
            return self._seen[origin.stored]
        content = self._seen[origin.stored].content if origin.stored else origin.written
        if origin.added is not None and not isinstance(content, bytes):
            content = (content or 0) + origin.added
        return Item(content, 0, None, key)
