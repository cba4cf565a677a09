"""One run of an update's function."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from ._errors import CatenaError, invalid
from ._input import Bytes, check_type, to_bytes, to_list
from ._query import Item, Scan
from ._txn import Operations
from ._view import View
from .v1 import catena_pb2 as pb

T = TypeVar("T")

EVERYTHING = Scan()


def check_plain(scan: Scan) -> Scan:
    if check_type("scan", scan, Scan).count or scan.partition is not None:
        raise invalid("only a scan in a read takes count or partition")
    return scan


class OpenRun:
    """What the partitions of a run have in common."""

    def __init__(self, view: View) -> None:
        self.view = view
        self.ops: list[pb.Operation] = []
        # That of the first read to fail.
        self.failure: CatenaError | None = None
        # So many of the operations are in the view.
        self._shown = 0
        self._turn = asyncio.Lock()
        self._ended = False

    async def end(self) -> None:
        """Waits for the reads that the function has left behind."""
        self._ended = True
        async with self._turn:
            pass

    def append(self, op: pb.Operation) -> None:
        self._check_open()
        self.ops.append(op)

    async def in_turn(self, read: Callable[[View], Awaitable[T]]) -> T:
        """Reads that are started together run one after another. Side by side they could see two states."""
        self._check_open()
        earlier = len(self.ops)
        async with self._turn:
            if self.failure:
                raise self.failure
            for op in self.ops[self._shown : earlier]:
                self.view.apply(op)
            self._shown = earlier
            try:
                return await read(self.view)
            except CatenaError as error:
                self.failure = error
                raise

    def _check_open(self) -> None:
        if self._ended:
            raise RuntimeError("the run is used after its function has returned")


class AsyncRun(Operations):
    """Its reads see one state with its earlier changes on top, in which a changed key has version 0 and no deadline.

    Its changes are sent when the function returns. After a read has failed, it cannot commit.
    """

    def __init__(self, run: OpenRun, home: str) -> None:
        super().__init__(home)
        self._run = run

    def _append(self, op: pb.Operation) -> None:
        self._run.append(op)

    async def get(self, key: Bytes) -> Item:
        return (await self.get_many([key]))[0]

    async def get_many(self, keys: Iterable[Bytes]) -> list[Item]:
        """Reads several keys in one round trip."""
        own = [to_bytes("key", key) for key in to_list("keys", keys)]
        return await self._run.in_turn(lambda view: view.get(self._here, own))

    async def scan(self, scan: Scan = EVERYTHING) -> list[Item]:
        """The run conflicts if a key is added, changed or removed in the part of the range that it has read."""
        check_plain(scan)
        return await self._run.in_turn(lambda view: view.scan(self._here, scan))
