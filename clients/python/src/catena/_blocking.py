"""The client for threads. It hands each call to an `AsyncClient` on an event loop of its own, and waits."""

import asyncio
import inspect
import os
import sys
import threading
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator, Iterable, Sequence
from concurrent.futures import Future, wait
from queue import SimpleQueue
from typing import Self, TypeVar

from ._changes import Batch, Feed, Start, encode_feed
from ._client import WHOLE_FEED, AsyncClient, check_function
from ._conditions import Condition
from ._errors import invalid
from ._ids import RequestId
from ._input import Bytes, Duration, to_list
from ._net.dialer import Tls
from ._query import Item, Place, Scan, Snapshot
from ._run import EVERYTHING, AsyncRun
from ._txn import Operations, Result, Txn
from ._update import check_ran
from .v1 import catena_pb2 as pb

T = TypeVar("T")

# By process, since a fork does not take the loop's thread along.
_loops: dict[int, asyncio.AbstractEventLoop] = {}
# Closing takes no time, unless the caller is a finalizer that has interrupted something which the loop needs.
_CLOSING = 5


def _loop() -> asyncio.AbstractEventLoop:
    """It takes no lock, since a finalizer or a fork may come while that is held."""
    if (process := os.getpid()) not in _loops:
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, name="catena", daemon=True).start()
        if _loops.setdefault(process, loop) is not loop:
            loop.call_soon_threadsafe(loop.stop)
    return _loops[process]


def _can_wait() -> bool:
    """Python stops the loop's thread when it exits, and its garbage collector may run a finalizer in that very thread."""
    return not sys.is_finalizing() and asyncio._get_running_loop() is not _loop()


def _start(work: Coroutine[object, None, T]) -> Future[T]:
    if not _can_wait():
        work.close()
        raise RuntimeError("a finalizer cannot make a call in the client's own thread, or while Python exits")
    return asyncio.run_coroutine_threadsafe(work, _loop())


def _wait(work: Coroutine[object, None, T]) -> T:
    future = _start(work)
    try:
        return future.result()
    finally:
        # A call must not outlive a KeyboardInterrupt.
        future.cancel()


def _iterate(source: AsyncGenerator[T, None]) -> Generator[T, None, None]:
    """Once the source is dropped, the loop that has run it closes it."""

    async def step() -> T | None:
        return await anext(source, None)

    while (found := _wait(step())) is not None:
        yield found


class Run(Operations):
    """An `AsyncRun` whose reads block."""

    def __init__(self, run: AsyncRun) -> None:
        super().__init__(run._home)
        self._run = run

    def _append(self, op: pb.Operation) -> None:
        self._run._append(op)

    def get(self, key: Bytes) -> Item:
        return self.get_many([key])[0]

    def get_many(self, keys: Iterable[Bytes]) -> list[Item]:
        return _wait(self._run.in_partition(self._here).get_many(to_list("keys", keys)))

    def scan(self, scan: Scan = EVERYTHING) -> list[Item]:
        return _wait(self._run.in_partition(self._here).scan(scan))


def _update(
    begin: Callable[[Callable[[AsyncRun], object]], Coroutine[object, None, Result]], function: Callable[[Run], object]
) -> Result:
    """Runs the function in the caller's thread, where it may block and has its thread's state."""
    check_function(function)
    if inspect.iscoroutinefunction(function):
        raise invalid("an async function needs an AsyncClient")
    runs: SimpleQueue[tuple[AsyncRun, Future[Exception | None]] | None] = SimpleQueue()

    async def hand_over(run: AsyncRun) -> None:
        ended: Future[Exception | None] = Future()
        runs.put((run, ended))
        if (error := await asyncio.wrap_future(ended)) is not None:
            raise error

    update = _start(begin(hand_over))
    update.add_done_callback(lambda _: runs.put(None))
    try:
        for run, ended in iter(runs.get, None):
            try:
                if inspect.isawaitable(check_ran(function(Run(run)))):
                    raise invalid("an async function needs an AsyncClient")
            except Exception as error:
                ended.set_result(error)
            else:
                ended.set_result(None)
        return update.result()
    finally:
        update.cancel()


class Client:
    """The calls of `AsyncClient`, but blocking. One client serves all threads of a process, whose calls share messages."""

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        cluster_id: str | None = None,
        tls: Tls | None = None,
        timeout: Duration = 10,
        patience: Duration = 2,
    ) -> None:
        self._client = AsyncClient(addresses, cluster_id=cluster_id, tls=tls, timeout=timeout, patience=patience)

    @property
    def cluster_id(self) -> str | None:
        return self._client.cluster_id

    def commit(self, txn: Txn, *, timeout: Duration | None = None) -> Result:
        return _wait(self._client.commit(txn, timeout=timeout))

    def resolve(self, partition: str, id: RequestId | str, *, timeout: Duration | None = None) -> Result:
        return _wait(self._client.resolve(partition, id, timeout=timeout))

    def peek(self, partition: str, id: RequestId | str, *, timeout: Duration | None = None) -> Result:
        return _wait(self._client.peek(partition, id, timeout=timeout))

    def read(
        self,
        partition: str,
        *,
        get: Iterable[Bytes | Place] = (),
        scan: Iterable[Scan] = (),
        guards: Iterable[Condition] = (),
        paged: bool = False,
        timeout: Duration | None = None,
    ) -> Snapshot:
        return _wait(self._client.read(partition, get=get, scan=scan, guards=guards, paged=paged, timeout=timeout))

    def get(self, partition: str, key: Bytes, *, timeout: Duration | None = None) -> Item:
        return _wait(self._client.get(partition, key, timeout=timeout))

    def scan(self, partition: str, scan: Scan = EVERYTHING, *, timeout: Duration | None = None) -> list[Item]:
        return _wait(self._client.scan(partition, scan, timeout=timeout))

    def count(self, partition: str, scan: Scan = EVERYTHING, *, timeout: Duration | None = None) -> int:
        return _wait(self._client.count(partition, scan, timeout=timeout))

    def browse(self, partition: str, scan: Scan = EVERYTHING, *, timeout: Duration | None = None) -> Generator[Item, None, None]:
        for items in _iterate(self._client._pages(partition, scan, timeout)):
            yield from items

    def update(self, partition: str, function: Callable[[Run], object], *, timeout: Duration | None = None) -> Result:
        return _update(lambda each: self._client.update(partition, each, timeout=timeout), function)

    def update_with_id(
        self, partition: str, id: RequestId | str, function: Callable[[Run], object], *, timeout: Duration | None = None
    ) -> Result:
        return _update(lambda each: self._client.update_with_id(partition, id, each, timeout=timeout), function)

    def changes(self, start: Start, feed: Feed = WHOLE_FEED, *, timeout: Duration | None = None) -> Generator[Batch, None, None]:
        """A feed from now has all that commits after this has returned."""
        request = encode_feed(start, feed)
        first = _wait(self._client._open(request, timeout)) if request.now else None
        return _iterate(self._client._follow(request, first, timeout))

    def close(self) -> None:
        if sys.is_finalizing():
            return
        closing = asyncio.run_coroutine_threadsafe(self._client.close(), _loop())
        if _can_wait():
            wait([closing], _CLOSING)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
