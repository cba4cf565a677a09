"""The guards for all that a run has read."""

from dataclasses import dataclass

from ._conditions import Condition, range_is
from ._query import Page

_MAX_OPERATIONS = 1000
# The condition of a range fails if its keys are longer than this together.
_MAX_KEY_BYTES = 8 << 20


@dataclass(frozen=True, slots=True, order=True)
class _Span:
    partition: str
    start: bytes
    end: bytes
    digest: bytes
    key_bytes: int

    @property
    def guard(self) -> Condition:
        return range_is(self.start, self.end, self.digest).in_partition(self.partition)

    def joined(self, next: "_Span") -> "_Span | None":
        """A digest is two sums over the keys, so that of two ranges is the sum of theirs."""
        key_bytes = self.key_bytes + next.key_bytes
        if self.start >= self.end or (next.end and next.start >= next.end) or key_bytes > _MAX_KEY_BYTES:
            return None
        sums = (int.from_bytes(self.digest[at : at + 8]) + int.from_bytes(next.digest[at : at + 8]) for at in (0, 8))
        return _Span(self.partition, self.start, next.end, b"".join((sum % 2**64).to_bytes(8) for sum in sums), key_bytes)


class Guards:
    def __init__(self) -> None:
        self.partitions: set[str] = set()
        self._keys: list[Condition] = []
        self._spans: list[_Span] = []

    def add_key(self, partition: str, guard: Condition) -> None:
        self.partitions.add(partition)
        self._keys.append(guard.in_partition(partition))

    def add_page(self, partition: str, page: Page) -> None:
        self.partitions.add(partition)
        read = page.guard.message.range_is
        # A count does not tell how long its keys are.
        key_bytes = sum(len(item.key_bytes) for item in page.items) if page.count == len(page.items) else _MAX_KEY_BYTES
        self._spans.append(_Span(partition, read.start_raw, read.end_raw, read.digest, key_bytes))

    def beside(self, operations: int) -> list[Condition]:
        """Adjoining pages are joined only to make room, since a node sums each guard that is new to it."""
        if operations + len(self._keys) + len(self._spans) > _MAX_OPERATIONS:
            self._join()
        return self._keys + [span.guard for span in self._spans]

    def _join(self) -> None:
        spans, self._spans = sorted(self._spans), []
        # Spans may overlap, so the one that another adjoins need not be the last.
        ending_at: dict[tuple[str, bytes], int] = {}
        for span in spans:
            i = ending_at.pop((span.partition, span.start), None)
            if i is not None and (both := self._spans[i].joined(span)):
                self._spans[i] = both
            else:
                i = len(self._spans)
                self._spans.append(span)
            ending_at[span.partition, span.end] = i
