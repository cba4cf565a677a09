"""One gRPC stream to one node."""

import asyncio
import time
from collections.abc import Callable
from typing import Generic, TypeVar

import grpc

from ..v1 import catena_pb2 as pb
from .directory import Contact
from .tasks import Tasks

T = TypeVar("T")

# Silence is counted in ticks and not by the clock, so a process that has blocked its own event loop does not blame the node.
_TICK = 0.25
# A node counts as dead once its answer is overdue by so many seconds.
_GRACE = 2
# A link takes no more calls once no answer has come for so many seconds past a call's time, whatever bytes have.
# A proxy acknowledges each call for a node that is dead, and falls silent only when the calls stop.
_STALL = 1
# The node may cut any page short, since `Query` checks them. Unlike the field of that name, every release takes this.
_PAGED = ("catena-paged", "true")


class Link(Generic[T]):
    """It tells of each answer, of each change of `has_room`, and of the attempts whose answers it no longer waits for."""

    def __init__(
        self,
        contact: Contact,
        tasks: Tasks,
        answered: Callable[[T, pb.Answer], None],
        changed: Callable[[], None],
        lost: Callable[[list[T], str], None],
    ) -> None:
        self.contact = contact
        self.opened_at = time.monotonic()
        # It takes no more calls, and ends once it has answered those that it has.
        self.retired = False
        self._tasks, self._answered, self._changed, self._lost = tasks, answered, changed, lost
        # By their index in the stream, each with when it was sent and for how long the node tries it.
        self._unanswered: dict[int, tuple[T, float, float]] = {}
        self._sent = 0
        # These are in seconds of ticks.
        self._now = self._heard_at = self._answered_at = 0.0
        self._writing = False
        self._over = False
        method = contact.channel.calls.stream_stream("/catena.v1.Catena/Stream", response_deserializer=pb.Answers.FromString)
        self._stream = method(metadata=(*contact.metadata, _PAGED))
        tasks.start(self._read())
        tasks.start(self._watch())

    @property
    def has_room(self) -> bool:
        return not self.retired and not self._writing

    def send(self, attempts: list[tuple[T, pb.Call]]) -> None:
        for owner, call in attempts:
            self._unanswered[self._sent] = owner, self._now, call.timeout_ms / 1000
            self._sent += 1
        self._writing = True
        self._tasks.start(self._write(pb.Calls(calls=[call for _, call in attempts]).SerializeToString()))

    def retire(self) -> None:
        self.retired = True
        self._changed()

    async def _write(self, message: bytes) -> None:
        try:
            await self._stream.write(message)
        except (grpc.RpcError, asyncio.InvalidStateError):
            # The reader takes the answers that have arrived, and then learns why the stream has ended.
            self.retired = True
        finally:
            self._writing = False
            self._changed()

    async def _read(self) -> None:
        why = "the stream has ended"
        try:
            while (message := await self._stream.read()) is not grpc.aio.EOF and not self._over:
                self._answered_at = self._now
                for answer in message.answers:
                    if attempt := self._unanswered.pop(answer.index, None):
                        self._answered(attempt[0], answer)
        except grpc.aio.AioRpcError as error:
            why = error.details() or why
        finally:
            self._end(why)
            await self.contact.channel.close()

    async def _watch(self) -> None:
        """A node that has lost power sends nothing, not even a reset. A live one acknowledges each part of a large call."""
        tunnel, heard = self.contact.channel.tunnel, 0
        while not self._over:
            await asyncio.sleep(_TICK)
            if tunnel.heard != heard:
                heard, self._heard_at = tunnel.heard, self._now
            self._now += _TICK
            if not self.retired and self._overdue(self._answered_at, _STALL):
                self.retire()
            if overdue := self._overdue(self._heard_at, _GRACE):
                # The others keep their time, since the node may only be slow.
                self.retired = True
                self._give_up(overdue, "the node has gone silent")
            if self.retired and not self._unanswered:
                self._end("the client has left the node")

    def _overdue(self, last_sign: float, grace: float) -> list[int]:
        due = self._now - grace
        if last_sign >= due:
            return []
        return [index for index, (_, sent_at, time) in self._unanswered.items() if max(sent_at, last_sign) + time < due]

    def _end(self, why: str) -> None:
        if self._over:
            return
        self._over = self.retired = True
        self._stream.cancel()
        self._give_up(list(self._unanswered), why)

    def _give_up(self, indexes: list[int], why: str) -> None:
        self._lost([self._unanswered.pop(index)[0] for index in indexes], f"{self.contact.target.address}: {why}")
