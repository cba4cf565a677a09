"""Knows the client's cluster and its nodes, and finds one that answers. It never changes its cluster."""

import asyncio
import math
import random
import time
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from itertools import zip_longest
from typing import NamedTuple, TypeVar

from .._errors import WrongCluster, wrong_cluster
from .dialer import Channel, Dialer, Target, split_address, targets_of
from .survey import Survey, Unreachable
from .tasks import Tasks

T = TypeVar("T")

# An address that has not answered for so many seconds gets the next one as a rival.
_HEAD_START = 0.25
_NODE_LIST_LIFE = 60

# A game that seeds the shared generator must not send all its servers to one node.
chance = random.SystemRandom()


class Contact(NamedTuple):
    """A connection to a node that has just named the client's cluster."""

    target: Target
    channel: Channel
    metadata: tuple[tuple[str, str], ...]
    """It makes a node of any other cluster turn a call away."""


def _shuffled(choices: Sequence[T]) -> list[T]:
    return chance.sample(choices, len(choices))


async def _quickest(choices: list[T], reach: Callable[[T], Coroutine[object, None, Target]]) -> Target:
    """Tries the choices in order, each when one before has failed or has had its head start."""
    tries: list[asyncio.Task[Target]] = []
    pending: set[asyncio.Task[Target]] = set()
    failures: list[BaseException] = []
    try:
        while choices or pending:
            if choices:
                tries.append(asyncio.create_task(reach(choices.pop(0))))
                pending.add(tries[-1])
            done, pending = await asyncio.wait(pending, timeout=_HEAD_START, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                if not (failure := task.exception()):
                    return task.result()
                failures.append(failure)
        raise Unreachable(failures)
    finally:
        for task in tries:
            task.cancel()
        await asyncio.gather(*tries, return_exceptions=True)


class Directory:
    def __init__(self, dialer: Dialer, tasks: Tasks, addresses: list[str], pin: str | None) -> None:
        for address in addresses:
            split_address(address)
        self.cluster_id = pin
        self._dialer = dialer
        self._tasks = tasks
        self._given = list(dict.fromkeys(addresses))
        self._survey = Survey(dialer, tasks, self._given)
        self._learnt: list[str] = []
        self._asked_at = -math.inf

    @property
    def dispute(self) -> WrongCluster | None:
        """Why no call may be sent any more, if so."""
        return self._survey.dispute

    async def connect(self, last: Contact | None, *, ping_timeout: float | None = None) -> Contact:
        """Connects to a random node, so that many clients spread over the cluster, or raises `ConnectionError`."""
        if self.cluster_id is None:
            found = await self._survey.identify()
            self.cluster_id = self.cluster_id or found
        avoid = last.target.address if last else None
        target = await _quickest(self._order(avoid), self._reach)
        if not self._learnt:
            await asyncio.wait([self._tasks.start(self._learn(target))], timeout=_HEAD_START)
            if self._learnt:
                target = await _quickest(self._order(avoid), self._reach)
        return Contact(target, await self._dialer.open(target, ping_timeout), (("catena-cluster", self.cluster_id),))

    def refresh(self, contact: Contact) -> None:
        """Asks for the cluster's nodes again, if that is due."""
        if time.monotonic() - self._asked_at > _NODE_LIST_LIFE:
            self._asked_at = time.monotonic()
            self._tasks.start(self._learn(contact.target))

    def _order(self, last: str | None) -> list[str]:
        # Learnt and given addresses take turns, since the learnt ones may all lie behind a load balancer.
        pairs = zip_longest(_shuffled(self._learnt), _shuffled(self._given))
        order = list(dict.fromkeys(address for pair in pairs for address in pair if address))
        # A load balancer is no node, and leads to another one next time.
        if not self._learnt or last in self._learnt:
            order.sort(key=lambda address: address == last)
        return order

    async def _reach(self, address: str) -> Target:
        return await _quickest(_shuffled(await targets_of(address)), self._greet)

    async def _greet(self, target: Target) -> Target:
        if (cluster := await self._dialer.cluster_of(target)) != self.cluster_id:
            raise wrong_cluster(f"{target.place} belongs to {cluster}, not to {self.cluster_id}")
        return target

    async def _learn(self, target: Target) -> None:
        # After a failure, the addresses that are known serve until the next try.
        with suppress(ConnectionError):
            self._learnt = await self._dialer.nodes_of(target)
            self._asked_at = time.monotonic()
