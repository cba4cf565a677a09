"""The runs of one update, of which at most one commits."""

import asyncio
import inspect
import time
from collections.abc import Callable

from ._calls import Calls
from ._conditions import Condition, absent, exists, placed, range_is
from ._errors import CatenaError, Conflict, Invalid, Retryable, Unknown, WrongCluster, invalid, is_recorded, last_answer
from ._ids import Attempts, RequestId
from ._input import check_name
from ._net.directory import chance
from ._run import AsyncRun, OpenRun
from ._txn import Result
from ._view import View
from .v1 import catena_pb2 as pb

# The wait before a rerun is random, below a bound that doubles from the time of a run.
# It stays within a few runs' time, or a call that has lost often would keep losing to newcomers.
_MAX_WAIT_IN_RUNS = 8
_MAX_WAIT = 0.25

# The guard of a range with no keys lets a run that has decided to do nothing have that recorded.
_ALWAYS = [range_is(b"\0", b"\0", bytes(16))]
_NEVER = [exists("k"), absent("k")]


def _found_id_free(error: CatenaError) -> bool:
    """Whether the last attempt got an answer that a head gives only to an ID without an outcome."""
    answer = last_answer(error)
    return isinstance(answer, Conflict) or answer.reason in ("FROZEN", "DISK_FULL")


def check_ran(returned: object) -> object:
    if inspect.isgenerator(returned) or inspect.isasyncgen(returned):
        raise invalid("the update's function has returned a generator, whose code would never run")
    return returned


class Update:
    def __init__(self, calls: Calls, partition: str, id: RequestId, *, shared: bool) -> None:
        """An ID is shared if other calls may have sent runs under it."""
        self._calls, self._home, self._id, self._shared = calls, check_name("partition", partition), id, shared
        self._attempts = Attempts()
        # The head has found the ID without an outcome since this call began.
        self._seen_free = False
        # What the update ends with at its deadline, once conflicts have taken most of its time.
        self._starved: Conflict | None = None

    async def loop(self, function: Callable[[AsyncRun], object]) -> Result:
        deadline, runs, bound = self._calls.deadline, 0, 0.0
        halfway = (time.monotonic() + deadline) / 2
        while True:
            began = time.monotonic()
            ending = await self._once(function)
            if isinstance(ending, Result):
                return ending
            now, runs = time.monotonic(), runs + 1
            bound = min(max(2 * bound, now - began), _MAX_WAIT_IN_RUNS * (now - began), _MAX_WAIT)
            wait = chance.uniform(0, bound)
            if now + wait >= halfway:
                message = f"conflict: starved by writers, who changed what was read in each of {runs} runs"
                self._starved = Conflict(message, reason=ending.reason, id=self._id)
                if now + wait >= deadline:
                    return await self._fail(self._starved)
            await asyncio.sleep(wait)

    async def _once(self, function: Callable[[AsyncRun], object]) -> Result | Conflict:
        """Makes one run. It returns a conflict, and raises any other failure."""
        run = OpenRun(View(self._calls, self._home))
        raised: Exception | None = None
        try:
            if inspect.isawaitable(returned := check_ran(function(AsyncRun(run, self._home)))):
                await returned
        except Exception as error:
            raised = error
        await run.end()
        if isinstance(run.failure, Conflict):
            # If every run lost in its reads, none would meet the ID's outcome, and the deadline leaves no time to ask.
            found = await self._look()
            return found if isinstance(found, Result) else run.failure
        if run.failure:
            # The function did not get to decide, so the ID stays free for another try.
            return await self._fail(run.failure)
        if isinstance(raised, Invalid):
            # Nor is a bad argument a decision.
            return await self._fail(raised)
        may_have_outcome = self._attempts.in_doubt or self._shared
        if raised is not None:
            if may_have_outcome:
                return await self._settle(raised)
            raise raised
        if run.ops or may_have_outcome:
            return await self._commit(run.ops, run.view.guards.beside(len(run.ops)))
        # The last read has revalidated all the others, so it is the transaction's place in the order.
        return Result(self._id, run.view.version, [], [], replay=False)

    async def _send(self, ops: list[pb.Operation], guards: list[Condition], *, probe: bool = False) -> Result | CatenaError:
        """Returns a result, or a failure that is not recorded under the ID. It raises one that is."""
        home = self._home
        run = pb.CommitRequest(partition=home, ops=ops, guards=[placed(guard, home, home) for guard in guards], update=True)
        try:
            return await self._calls.attempt(pb.Call(commit=run), self._id, self._attempts, probe=probe)
        except CatenaError as error:
            if is_recorded(error):
                raise
            self._seen_free |= _found_id_free(error)
            return error

    async def _commit(self, ops: list[pb.Operation], guards: list[Condition]) -> Result | Conflict:
        ending = await self._send(ops, guards if ops or guards else _ALWAYS)
        if isinstance(ending, Result):
            return ending
        if isinstance(answer := last_answer(ending), Conflict):
            return answer
        if isinstance(ending, Unknown) or _found_id_free(ending):
            raise ending
        return await self._fail(ending)

    async def _look(self) -> Result | CatenaError | None:
        """Asks for a shared ID's outcome, and leaves an ID without one free. The head replays before it checks a guard."""
        return await self._send([], _NEVER, probe=True) if self._shared else None

    async def _fail(self, failure: CatenaError) -> Result:
        """The only way out for a failure that the ID's record had no part in.

        Such a failure says that nothing has changed, so it stands only if no run has committed and none of this call's can.
        """
        # The deadline mostly falls within a run.
        if isinstance(failure, Retryable) and failure.reason == "DEADLINE":
            failure = self._starved or failure
        if self._attempts.in_doubt:
            return await self._settle(failure)
        found = await self._look()
        if isinstance(found, Result):
            return found
        if found is None or self._seen_free:
            raise failure
        # No request can be made with this partition, ID or certificate. With a better clock one can.
        if isinstance(found, Invalid) and not isinstance(found, WrongCluster) and found.reason != "CLOCK_AHEAD":
            raise found
        message = f"the ID may have an outcome from another call, and this one could not find out; it ended as {failure}"
        raise Unknown(message, reason=found.reason, id=self._id) from found

    async def _settle(self, failure: Exception) -> Result:
        """Raises the failure once it is sure that no run commits, or else ends as the ID did."""
        try:
            return await self._calls.resolve(self._home, self._id, attempts=self._attempts)
        except CatenaError as error:
            if error.reason != "CANCELLED":
                raise
            # An earlier cancellation is the ID's outcome. A lost attempt of this call may have made it.
            if self._shared and error.replay:
                raise error from failure
        raise failure
