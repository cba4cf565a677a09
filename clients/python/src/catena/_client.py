"""The client for asyncio, which has all the logic."""

import asyncio
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Iterable, Sequence
from contextlib import aclosing
from dataclasses import replace
from typing import Any, Self, TypeVar

from ._calls import Calls
from ._changes import Batch, Feed, Start, batch_of, encode_feed
from ._conditions import Condition
from ._errors import CatenaError, invalid
from ._ids import ExpiringId, RequestId, to_id
from ._input import Bytes, Duration, check_name, check_type, time_left, to_list, to_seconds
from ._net.dialer import Dialer, Tls, is_forked
from ._net.directory import Directory
from ._net.dispatcher import MAX_PATIENCE, Dispatcher
from ._net.follow import Follower
from ._net.openings import Opening
from ._net.tasks import Tasks
from ._query import Item, Place, Query, Scan, Snapshot, scan_after
from ._run import EVERYTHING, AsyncRun, check_plain
from ._txn import Result, Txn, next_attempt
from ._update import Update
from ._view import View
from .v1 import catena_pb2 as pb

T = TypeVar("T")

WHOLE_FEED = Feed()
_BROWSE_PAGE = 1000


def check_function(function: Callable[..., object]) -> None:
    if not callable(function):
        raise invalid(f"an update needs a function, not {type(function).__name__}")


class AsyncClient:
    """One client serves a whole event loop, and connects when it is first used.

    A `timeout` takes the place of the client's. A write whose task is cancelled has an unknown outcome.
    """

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        cluster_id: str | None = None,
        tls: Tls | None = None,
        timeout: Duration = 10,
        patience: Duration = 2,
    ) -> None:
        """
        Args:
            addresses: HOST:PORT of any node, or of several in a list or with commas. The client learns the others.
            cluster_id: Talk only to the cluster with this ID, which `catena status` shows. Set it in production.
            tls: Turns mutual TLS on.
            timeout: How long a call keeps trying.
            patience: How long one node tries a call before another gets it.
        """
        given = addresses.split(",") if isinstance(addresses, str) else to_list("addresses", addresses)
        if not given:
            raise invalid("the list of addresses is empty")
        if cluster_id is not None:
            check_name("cluster ID", cluster_id)
        self._timeout = to_seconds("timeout", timeout)
        self._patience = to_seconds("patience", patience)
        if not 0.1 <= self._patience <= MAX_PATIENCE:
            raise invalid(f"the patience must be from 0.1 to {MAX_PATIENCE} seconds")
        self._tasks = Tasks()
        dialer = Dialer(None if tls is None else check_type("option tls", tls, Tls))
        self._directory = Directory(dialer, self._tasks, [check_name("address", one).strip() for one in given], cluster_id)
        self._dispatcher = Dispatcher(self._directory, self._tasks, self._patience)
        self._loop: asyncio.AbstractEventLoop | None = None

    @property
    def cluster_id(self) -> str | None:
        """The ID of the client's cluster, once it knows it."""
        return self._directory.cluster_id

    def commit(self, txn: Txn, *, timeout: Duration | None = None) -> Coroutine[Any, Any, Result]:
        """Runs a transaction as it is now, whenever this is awaited. Any outcome but applied is a `CatenaError`."""
        call, id, attempts = next_attempt(check_type("transaction", txn, Txn))
        return self._later(lambda calls: calls.attempt(call, id, attempts), timeout)

    async def resolve(self, partition: str, id: RequestId | str, *, timeout: Duration | None = None) -> Result:
        """Ends as the ID's commit did, or else cancels the ID for good and raises `Refused` with the reason CANCELLED."""
        return await self._calls(timeout).resolve(partition, to_id(id))

    async def peek(self, partition: str, id: RequestId | str, *, timeout: Duration | None = None) -> Result:
        """A resolve that cancels nothing. An ID without an outcome is `Unknown` with the reason NO_OUTCOME."""
        return await self._calls(timeout).resolve(partition, to_id(id), peek=True)

    def read(
        self,
        partition: str,
        *,
        get: Iterable[Bytes | Place] = (),
        scan: Iterable[Scan] = (),
        guards: Iterable[Condition] = (),
        paged: bool = False,
        timeout: Duration | None = None,
    ) -> Coroutine[Any, Any, Snapshot]:
        """Answers gets and scans from one linearizable snapshot.

        A page has its whole range or its limit, or the read is `Invalid`. With `paged`, go on from each page's `next` instead.
        """
        query = Query(partition, get, scan, guards, paged)
        return self._later(lambda calls: calls.read(query), timeout)

    async def get(self, partition: str, key: Bytes, *, timeout: Duration | None = None) -> Item:
        """Reads one key. A missing key is no error."""
        return (await self.read(partition, get=[key], timeout=timeout)).items[0]

    async def scan(self, partition: str, scan: Scan = EVERYTHING, *, timeout: Duration | None = None) -> list[Item]:
        """Returns a range of any size as it was at one moment. It is a `Conflict` if writers starve it until the deadline."""
        check_plain(scan)
        return await self._at_one_moment(partition, lambda view: view.scan(partition, scan), timeout)

    async def count(self, partition: str, scan: Scan = EVERYTHING, *, timeout: Duration | None = None) -> int:
        """Returns how many keys `scan` would. Its time grows with their number."""
        check_plain(scan)
        return await self._at_one_moment(partition, lambda view: view.count_stored(partition, scan), timeout)

    async def browse(
        self, partition: str, scan: Scan = EVERYTHING, *, timeout: Duration | None = None
    ) -> AsyncGenerator[Item, None]:
        """Yields a range. Each page has a snapshot and a timeout of its own, so a key that moves may show twice or never."""
        async for items in self._pages(partition, scan, timeout):
            for item in items:
                yield item

    async def update(self, partition: str, function: Callable[[AsyncRun], object], *, timeout: Duration | None = None) -> Result:
        """Runs the function as a serializable transaction, and again after each conflict. At most one run commits.

        If the function raises an exception, nothing is written, and the update raises that.
        """
        check_function(function)
        return await Update(self._calls(timeout), partition, ExpiringId(), shared=False).loop(function)

    async def update_with_id(
        self, partition: str, id: RequestId | str, function: Callable[[AsyncRun], object], *, timeout: Duration | None = None
    ) -> Result:
        """An update that any process can repeat. If the ID has an outcome, it ends with that, whatever the function does now.

        Otherwise an exception from the function cancels the ID, for as long as that is kept. `Invalid` leaves it free.
        """
        check_function(function)
        return await Update(self._calls(timeout), partition, to_id(id), shared=True).loop(function)

    def changes(self, start: Start, feed: Feed = WHOLE_FEED, *, timeout: Duration | None = None) -> AsyncGenerator[Batch, None]:
        """Yields the change feed, with a batch about once a second while it is quiet, until the client is closed.

        It goes on through failures, and is `Retryable` only if its tries fail for the timeout.
        A feed from now opens at once, and the client's later calls wait for that.
        """
        request = encode_feed(start, feed)
        if not request.now:
            return self._follow(request, None, timeout)
        self._begin(timeout)
        opening = self._dispatcher.openings.start(lambda: self._open(request, timeout), request.partition)
        return self._follow(request, opening, timeout)

    async def close(self) -> None:
        """Ends the calls in progress and their connections. A feed ends after its next batch."""
        if is_forked():
            return
        self._begin(None)
        self._dispatcher.close()
        await self._tasks.stop()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _later(self, make: Callable[[Calls], Awaitable[T]], timeout: Duration | None) -> T:
        """An `async def` would look at its arguments only once it is awaited, when the caller may have changed them."""
        return await make(self._calls(timeout))

    async def _open(self, request: pb.ChangesRequest, timeout: Duration | None) -> pb.ChangesResponse:
        """Moves the request's start to a cursor. It keeps no connection, since the feed may never be iterated."""
        async with aclosing(Follower(self._directory, request, self._patience)) as follower:
            return await follower.next_page(self._begin(timeout))

    async def _follow(
        self, request: pb.ChangesRequest, opening: Opening | pb.ChangesResponse | None, timeout: Duration | None
    ) -> AsyncGenerator[Batch, None]:
        seconds, caught_up = self._begin(timeout), False
        first = await opening if isinstance(opening, asyncio.Task) else opening
        if isinstance(first, CatenaError):
            raise first
        if first and first.transactions:
            yield batch_of(first, caught_up)
        async with aclosing(Follower(self._directory, request, self._patience)) as follower:
            while not self._dispatcher.closed:
                page = await follower.next_page(seconds)
                # To a caller that has caught up, an empty batch says that nothing is new.
                if page.transactions or page.caught_up or not caught_up:
                    caught_up |= page.caught_up
                    yield batch_of(page, caught_up)

    async def _pages(self, partition: str, scan: Scan, timeout: Duration | None) -> AsyncGenerator[list[Item], None]:
        rest, taken = check_plain(scan), 0
        while True:
            limit = min(scan.limit - taken, _BROWSE_PAGE) if scan.limit else _BROWSE_PAGE
            [page] = (await self.read(partition, scan=[replace(rest, limit=limit)], paged=True, timeout=timeout)).pages
            taken += len(page.items)
            yield page.items
            if page.next is None or 0 < scan.limit <= taken:
                return
            rest = scan_after(rest, page.next)

    async def _at_one_moment(self, partition: str, read: Callable[[View], Awaitable[T]], timeout: Duration | None) -> T:
        found: list[T] = []

        async def look(run: AsyncRun) -> None:
            found[:] = [await run._run.in_turn(read)]

        await self.update(partition, look, timeout=timeout)
        return found[0]

    def _begin(self, timeout: Duration | None) -> float:
        """Returns a call's time in seconds."""
        if is_forked():
            raise RuntimeError("no client works after a fork of a process that has made calls; fork before them, or spawn")
        loop = asyncio.get_running_loop()
        self._loop = self._loop or loop
        if loop is not self._loop:
            raise RuntimeError("the client belongs to the event loop that first used it; make one for each")
        return self._timeout if timeout is None else time_left(timeout)

    def _calls(self, timeout: Duration | None) -> Calls:
        return Calls(self._dispatcher, time.monotonic() + self._begin(timeout))
