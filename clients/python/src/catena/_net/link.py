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
# The node may cut any page short, since `Query` checks them. Unlike the field of that name, every release takes this.
_PAGED = ("catena-paged", "true")


class Link(Generic[T]):
    """It tells of each answer, of each change of `has_room`, and at its end of the attempts that will get no answer."""

    def __init__(
        self,
        contact: Contact,
        tasks: Tasks,
        answered: Callable[[T, pb.Answer], None],
        changed: Callable[[], None],
        ended: Callable[[list[T], str], None],
    ) -> None:
        self.contact = contact
        self.opened_at = time.monotonic()
        # It takes no more calls, and ends once it has answered those that it has.
        self.retired = False
        self._tasks, self._answered, self._changed, self._ended = tasks, answered, changed, ended
        # By their index in the stream, the oldest first, each with the milliseconds for which the node tries it.
        self._unanswered: dict[int, tuple[T, int]] = {}
        self._sent = 0
        self._silence = 0.0
        self._writing = False
        self._over = False
        method = contact.channel.stream_stream("/catena.v1.Catena/Stream", response_deserializer=pb.Answers.FromString)
        self._stream = method(metadata=(*contact.metadata, _PAGED))
        tasks.start(self._read())
        tasks.start(self._watch())

    @property
    def has_room(self) -> bool:
        return not self.retired and not self._writing

    def send(self, attempts: list[tuple[T, pb.Call]]) -> None:
        for owner, call in attempts:
            self._unanswered[self._sent] = owner, call.timeout_ms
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
                self._silence = 0
                for answer in message.answers:
                    if attempt := self._unanswered.pop(answer.index, None):
                        self._answered(attempt[0], answer)
        except grpc.aio.AioRpcError as error:
            why = error.details() or why
        finally:
            self._end(why)
            await self.contact.channel.close()

    async def _watch(self) -> None:
        """A node that has lost power sends neither an answer nor a reset."""
        while not self._over:
            await asyncio.sleep(_TICK)
            if oldest := next(iter(self._unanswered.values()), None):
                self._silence += _TICK
                if self._silence > oldest[1] / 1000 + _GRACE:
                    self._end("the node has gone silent")
            elif self.retired:
                self._end("the client has left the node")

    def _end(self, why: str) -> None:
        if self._over:
            return
        self._over = self.retired = True
        self._stream.cancel()
        lost = [owner for owner, _ in self._unanswered.values()]
        self._unanswered.clear()
        self._ended(lost, f"{self.contact.target.address}: {why}")
