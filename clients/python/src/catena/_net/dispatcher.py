"""Sends calls in batches over one stream, and tries each again until its outcome is final or its time is up."""

import asyncio
import time
from collections import OrderedDict
from copy import copy
from dataclasses import dataclass

from .._errors import CatenaError, Retryable, Unknown, error_of, invalid
from ..v1 import catena_pb2 as pb
from .directory import Directory, chance
from .link import Link
from .openings import Openings
from .survey import Unreachable
from .tasks import Tasks

_MAX_CALLS_IN_MESSAGE = 1000
# A message takes no further call past this size, so the node works on one while the next is made.
_MESSAGE_TARGET = 32 << 10
# The node holds a call to its exact limit of 8 MiB. One far beyond that would break the stream for all others.
_MAX_CALL = 9 << 20
# Beyond so many bytes of calls in progress, a further one is turned away. Each counts with its objects.
_MAX_HELD = 256 << 20
_CALL_OVERHEAD = 2 << 10
# These times are in seconds. The first is the most that a node accepts.
MAX_PATIENCE = 100
_LEAST_STAY = 1
# The node's answer at a deadline takes a moment to arrive, and can tell that nothing has happened.
_LAST_WORD = 0.1
# These wait for an operator, or answer a peek, so trying again is of no use.
_LASTING = ("DISK_FULL", "FROZEN", "NOT_RESTORED", "NO_OUTCOME")


@dataclass(slots=True)
class Request:
    call: pb.Call
    deadline: float
    in_doubt: bool = False
    """An attempt may have arrived whose outcome is not known."""
    offer: int = 0
    """The cluster has refused the time of the call's beginning, and would take this one."""


@dataclass(slots=True, eq=False)
class _Call:
    request: Request
    size: int
    ending: asyncio.Future[pb.Answer | CatenaError]
    patience: float
    """A node tries it for so long before another gets it. That doubles each time, for calls that are just slow."""
    link: "Link[_Call] | None" = None
    """That on which an attempt awaits its answer."""
    failures: int = 0
    first_failed_at: float | None = None
    last_failure: str = "no node has answered"


def pause_after(failures: int) -> float:
    return chance.uniform(0, min(0.01 * 2 ** min(failures, 10), 0.5))


class Dispatcher:
    def __init__(self, directory: Directory, tasks: Tasks, patience: float) -> None:
        self.closed = False
        self.openings = Openings()
        self._directory, self._tasks, self._patience = directory, tasks, patience
        # All calls in progress, and those of them that wait to be sent.
        self._calls: set[_Call] = set()
        self._queue: OrderedDict[_Call, None] = OrderedDict()
        self._held = 0
        self._link: Link[_Call] | None = None
        self._connecting = False
        # Why there is no link, and how many connections were tried since the last answer.
        self._trouble: Exception | None = None
        self._fruitless = 0
        self._flush_due = False

    async def send(self, request: Request) -> pb.Answer:
        """A failure is that of the last attempt. The request then tells whether any is in doubt."""
        size = request.call.ByteSize()
        if size > _MAX_CALL:
            raise invalid(f"the request has {size} bytes, over the limit of 8 MiB")
        if self.openings.holds:
            try:
                async with asyncio.timeout(request.deadline - time.monotonic()):
                    await self.openings.wait(request.deadline, request.call.SerializeToString())
            except TimeoutError:
                raise Retryable("the time ran out while a feed from now was opening", reason="DEADLINE") from None
        if self.closed:
            raise Retryable("the client is closed", reason="DEADLINE")
        if self._held + size > _MAX_HELD:
            raise Retryable("the client has too many calls in progress", reason="OVERLOADED")
        loop = asyncio.get_running_loop()
        call = _Call(request, size, loop.create_future(), self._patience)
        timer = loop.call_later(request.deadline - time.monotonic() + _LAST_WORD, self._expire, call)
        self._calls.add(call)
        self._held += size + _CALL_OVERHEAD
        self._enqueue(call)
        try:
            ending = await call.ending
        finally:
            timer.cancel()
            self._calls.remove(call)
            self._queue.pop(call, None)
            self._held -= size + _CALL_OVERHEAD
        if isinstance(ending, CatenaError):
            raise ending
        return ending

    def close(self) -> None:
        self.closed = True
        for hold in self.openings.holds:
            hold.cancel()
        for call in self._calls:
            self._end(call, Retryable("the client is closed", reason="DEADLINE"))

    def _end(self, call: _Call, ending: pb.Answer | CatenaError) -> None:
        if not call.ending.done():
            call.request.in_doubt |= call.link is not None
            call.ending.set_result(ending)

    def _enqueue(self, call: _Call) -> None:
        if not call.ending.done():
            self._queue[call] = None
            self._flush_soon()

    def _flush_soon(self) -> None:
        """All calls of one turn of the event loop share their messages."""
        if not self._flush_due:
            self._flush_due = True
            asyncio.get_running_loop().call_soon(self._flush)

    def _flush(self) -> None:
        self._flush_due = False
        if self.closed or not self._queue:
            return
        if dispute := self._directory.dispute:
            for call in self._queue:
                self._end(call, copy(dispute))
        elif self._link is None or self._link.retired:
            if not self._connecting:
                self._connecting = True
                self._tasks.start(self._connect())
        elif self._link.has_room and (attempts := self._take_message(self._link)):
            self._directory.refresh(self._link.contact)
            self._link.send(attempts)

    def _take_message(self, link: Link[_Call]) -> list[tuple[_Call, pb.Call]]:
        attempts: list[tuple[_Call, pb.Call]] = []
        now, size = time.monotonic(), 0
        while self._queue and len(attempts) < _MAX_CALLS_IN_MESSAGE and size < _MESSAGE_TARGET:
            call, _ = self._queue.popitem(last=False)
            patience_ms = int(1000 * min(call.request.deadline - now, call.patience))
            if patience_ms < 1:
                self._expire(call)
            elif not call.ending.done():
                call.link, call.request.call.timeout_ms = link, patience_ms
                attempts.append((call, call.request.call))
                size += call.size
        return attempts

    async def _connect(self) -> None:
        try:
            if self._fruitless:
                await asyncio.sleep(pause_after(self._fruitless))
            self._fruitless += 1
            contact = await self._directory.connect(self._link.contact if self._link else None)
            self._link = Link(contact, self._tasks, self._answered, self._flush_soon, self._recall)
            self._trouble = None
        except Exception as error:
            self._trouble = error
            if isinstance(error, Unreachable) and error.hopeless:
                for call in self._queue:
                    self._expire(call)
        finally:
            self._connecting = False
            self._flush_soon()

    def _answered(self, call: _Call, answer: pb.Answer) -> None:
        link, call.link = call.link, None
        self._fruitless = 0
        if not answer.HasField("failure"):
            return self._end(call, answer)
        error = error_of(answer.failure)
        call.request.offer = answer.failure.begin_at_ms
        call.request.in_doubt |= isinstance(error, Unknown)
        if not isinstance(error, Retryable | Unknown) or error.reason in _LASTING or call.request.offer:
            return self._end(call, error)
        now, timed_out = time.monotonic(), error.reason == "DEADLINE"
        if timed_out:
            call.patience = min(2 * call.patience, MAX_PATIENCE)
        # A node that is cut off refuses at once when its queue is full.
        call.first_failed_at = call.first_failed_at or now
        if timed_out or now - call.first_failed_at >= self._patience:
            self._suspect(link)
        call.last_failure = str(error)
        asyncio.get_running_loop().call_later(pause_after(call.failures), self._enqueue, call)
        call.failures += 1

    def _suspect(self, link: Link[_Call] | None) -> None:
        """Leaves a node that does not get a call done. The shard may be at fault instead, so each node gets a while."""
        if link and time.monotonic() - link.opened_at >= _LEAST_STAY:
            link.retire()

    def _recall(self, lost: list[_Call], why: str) -> None:
        for call in lost:
            call.link, call.request.in_doubt, call.last_failure = None, True, why
            # The call may have been too large for its time on a slow network.
            call.patience = min(2 * call.patience, MAX_PATIENCE)
            self._enqueue(call)
        self._flush_soon()

    def _expire(self, call: _Call) -> None:
        if isinstance(self._trouble, Unreachable) and self._trouble.stranger:
            self._end(call, copy(self._trouble.stranger))
        else:
            self._end(call, Retryable(f"the time ran out: {self._trouble or call.last_failure}", reason="DEADLINE"))
