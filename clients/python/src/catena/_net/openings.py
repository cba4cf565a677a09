"""Puts a client's calls after the start of each feed from now that was asked for before them.

The node picks that start when it gets the request, which is after `changes` has returned.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from .._errors import CatenaError, Retryable
from ..v1 import catena_pb2 as pb

# A feed that waits for a shard must leave the calls to sound ones most of their time.
_SHARE_OF_CALL = 0.2
# No call goes ahead of a feed that is younger than so many seconds, or beside hasty calls none would ever open.
_LEAST_HOLD = 1

Opening = asyncio.Task[pb.ChangesResponse | CatenaError]


class _Terms(NamedTuple):
    firm_until: float
    mark: bytes
    """Every call that names the feed's partition has these bytes. Another that has them only waits for nothing."""


def _mark_of(partition: str) -> bytes:
    """Returns the name with its length, and without the tag of a field."""
    return pb.ChangesRequest(partition=partition).SerializeToString()[1:] if partition else b""


class Openings:
    def __init__(self) -> None:
        # Each is cancelled when calls no longer wait for its feed.
        self.holds: dict[asyncio.Future[None], _Terms] = {}
        # The event loop keeps only weak references to them.
        self._running: set[Opening] = set()

    def start(self, fetch: Callable[[], Awaitable[pb.ChangesResponse]], partition: str = "") -> Opening:
        """The task returns its failure, since the feed may never be iterated."""
        hold = asyncio.get_running_loop().create_future()

        async def open() -> pb.ChangesResponse | CatenaError:
            try:
                page = await fetch()
            except CatenaError as error:
                return error
            if hold.done():
                return Retryable("the feed was slow to open, and later calls have gone ahead of its start", reason="DEADLINE")
            return page

        task = asyncio.create_task(open())
        self.holds[hold] = _Terms(time.monotonic() + _LEAST_HOLD, _mark_of(partition))
        self._running.add(task)
        hold.add_done_callback(self.holds.pop)
        task.add_done_callback(self._running.discard)
        task.add_done_callback(lambda _: hold.cancel())
        return task

    async def wait(self, deadline: float, call: bytes = b"") -> None:
        """It may outlast the deadline. Once it is cancelled, it lets no other call go ahead."""
        now = time.monotonic()
        earlier = {hold: terms.firm_until - now for hold, terms in self.holds.items() if terms.mark in call}
        if earlier:
            await asyncio.wait(earlier, timeout=max(_SHARE_OF_CALL * (deadline - now), *earlier.values()))
        for hold in earlier:
            hold.cancel()
