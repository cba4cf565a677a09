"""The cluster's calls, and the rules by which a write applies once and its outcome is told truly."""

import time

from ._errors import CatenaError, Retryable, Unknown, is_recorded
from ._ids import Attempts, ExpiringId, RequestId
from ._input import check_name, to_ms
from ._net.dispatcher import Dispatcher, Request
from ._query import Query, Snapshot, value_of
from ._txn import Result
from .v1 import catena_pb2 as pb


class Calls:
    """Calls under one deadline, which is a reading of `time.monotonic`."""

    def __init__(self, dispatcher: Dispatcher, deadline: float) -> None:
        self.deadline = deadline
        self._dispatcher = dispatcher
        self._writes_end = deadline

    async def read(self, query: Query) -> Snapshot:
        answer = await self._dispatcher.send(Request(query.call, self.deadline))
        if not answer.HasField("snapshot"):
            raise Retryable("the node's reply is not that of a read")
        return query.snapshot_of(answer.snapshot)

    async def resolve(self, partition: str, id: RequestId, *, peek: bool = False, attempts: Attempts | None = None) -> Result:
        """With `attempts`, it is a part of the call that it settles."""
        call = pb.Call(resolve=pb.ResolveRequest(partition=check_name("partition", partition), peek=peek))
        if attempts:
            return await self.attempt(call, id, attempts, probe=True)
        self._identify(call.resolve, id, None)
        return await self._write(Request(call, self.deadline), id, None)

    async def attempt(self, call: pb.Call, id: RequestId, attempts: Attempts, *, probe: bool = False) -> Result:
        """A probe is a write that cannot apply, so it neither shares nor adds to the doubt of its call."""
        attempts.running += 1
        try:
            while True:
                self._identify(call.commit if call.HasField("commit") else call.resolve, id, attempts)
                request = Request(call, self._writes_end)
                try:
                    result = await self._write(request, id, None if probe else attempts)
                except CatenaError as error:
                    attempts.in_doubt |= not probe and (request.in_doubt or isinstance(error, Unknown))
                    attempts.bound |= is_recorded(error) and not request.offer
                    if not (request.offer and attempts.take_offer(request.offer)):
                        raise
                except BaseException:
                    # The caller is cancelled, and will not hear the answer.
                    attempts.in_doubt |= not probe
                    raise
                else:
                    attempts.bound = True
                    return result
        finally:
            attempts.running -= 1

    def _identify(self, write: pb.CommitRequest | pb.ResolveRequest, id: RequestId, attempts: Attempts | None) -> None:
        if isinstance(id, ExpiringId):
            write.expiring_id = id.uuid
            return
        write.id = id.name
        if attempts:
            write.began_at_ms = attempts.began_at
            if id.keep is not None:
                write.keep_id_ms = to_ms("keep", id.keep)
                # Sent again after its ID is forgotten, a write could only be too old.
                self._writes_end = min(self._writes_end, time.monotonic() + max(write.keep_id_ms / 1000, 1))

    async def _write(self, request: Request, id: RequestId, others: Attempts | None) -> Result:
        """The only way for a write to end. A failure that is not recorded under the ID says nothing of an attempt in doubt."""
        try:
            answer = await self._dispatcher.send(request)
        except CatenaError as error:
            error.id = id
            in_doubt = request.in_doubt or (others is not None and (others.in_doubt or others.running > 1))
            # Failing to ask must not read as "the write did not happen".
            in_doubt |= request.call.HasField("resolve")
            if in_doubt and not is_recorded(error) and not isinstance(error, Unknown):
                message = f"the outcome is unknown, since an attempt may have arrived; the call ended with: {error}"
                raise Unknown(message, reason=error.reason, id=id) from error
            raise
        if not answer.HasField("applied"):
            raise Unknown("the node's reply is not that of a write", id=id)
        applied = answer.applied
        return Result(id, applied.version, applied.counters[:], [value_of(item) for item in applied.items[:]], applied.replay)
