"""Puts a client's calls after the start of each feed from now that was asked for before them.

The node picks that start when it gets the request, which is after `changes` has returned.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable

from .._errors import CatenaError, Retryable
from ..v1 import catena_pb2 as pb

# A feed that waits for a shard must leave the calls to sound ones most of their time.
_SHARE_OF_CALL = 0.2

Opening = asyncio.Task[pb.ChangesResponse | CatenaError]


class Openings:
    def __init__(self) -> None:
        # Each is cancelled when calls no longer wait for its feed.
        self.holds: set[asyncio.Future[None]] = set()
        # The event loop keeps only weak references to them.
        self._running: set[Opening] = set()

    def start(self, fetch: Callable[[], Awaitable[pb.ChangesResponse]]) -> Opening:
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
        self.holds.add(hold)
        self._running.add(task)
        hold.add_done_callback(self.holds.discard)
        task.add_done_callback(self._running.discard)
        task.add_done_callback(lambda _: hold.cancel())
        return task

    async def wait(self, deadline: float) -> None:
        earlier = list(self.holds)
        await asyncio.wait(earlier, timeout=_SHARE_OF_CALL * (deadline - time.monotonic()))
        for hold in earlier:
            hold.cancel()
