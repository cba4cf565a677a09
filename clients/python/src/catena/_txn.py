"""The operations of a commit."""

import os
from copy import copy
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, Self

from ._conditions import Condition, placed
from ._errors import invalid
from ._ids import Attempts, ExpiringId, NamedId, RequestId, is_same, to_id
from ._input import EPOCH, LEAST, MILLISECOND, MOST, Bytes, Duration, check_int, check_name, check_time, to_bytes, to_ms
from ._query import Value
from .v1 import catena_pb2 as pb


@dataclass(frozen=True, slots=True)
class Result:
    """A write that was applied."""

    id: RequestId
    version: int
    """The version of each key that it wrote in its home."""
    counters: list[int]
    """The new value for each `add`, `spend` and `set_counter`, in order."""
    values: list[Value]
    """The result of each `get`, in order."""
    replay: bool
    """Whether an earlier attempt, from this client or another, did the work."""


class Operations:
    """What a `Txn` and a run of an update have in common. A bad argument raises `Invalid`, and adds nothing."""

    def __init__(self, home: str) -> None:
        self._home = self._here = home

    def _append(self, op: pb.Operation) -> None:
        raise NotImplementedError

    def _add(self, op: pb.Operation) -> Self:
        if self._here != self._home:
            op.partition = self._here
        self._append(op)
        return self

    def in_partition(self, partition: str) -> Self:
        """The same transaction, as seen from another partition. This object stays in its own."""
        guest = copy(self)
        guest._here = check_name("partition", partition)
        return guest

    def put(self, key: Bytes, value: Bytes) -> Self:
        return self._add(pb.Operation(key_raw=to_bytes("key", key), put_raw=to_bytes("value", value)))

    def put_for(self, key: Bytes, value: Bytes, ttl: Duration) -> Self:
        """Stores a key that expires. Adds and moves keep its deadline; `set_counter` and `put` clear it."""
        return self._add(pb.Operation(key_raw=to_bytes("key", key), put_raw=to_bytes("value", value), ttl_ms=to_ms("ttl", ttl)))

    def renew(self, key: Bytes, ttl: Duration) -> Self:
        """Gives a key a new lifetime. It is refused if the key is missing."""
        return self._add(pb.Operation(key_raw=to_bytes("key", key), renew_ms=to_ms("ttl", ttl)))

    def expire_at(self, key: Bytes, deadline: datetime) -> Self:
        """`renew` with a deadline, which may have passed."""
        at = (check_time("deadline", deadline) - EPOCH) // MILLISECOND
        return self._add(pb.Operation(key_raw=to_bytes("key", key), expire_at_ms=at))

    def persist(self, key: Bytes) -> Self:
        """`renew` with no deadline."""
        return self._add(pb.Operation(key_raw=to_bytes("key", key), persist=True))

    def set_counter(self, key: Bytes, amount: int) -> Self:
        return self._add(pb.Operation(key_raw=to_bytes("key", key), set_counter=check_int("amount", amount)))

    def add(self, key: Bytes, amount: int, *, floor: int = LEAST, ceiling: int = MOST) -> Self:
        """Adds to a counter. A missing one is 0. There is no floor unless you give one, so take payments with `spend`."""
        op = pb.Operation(key_raw=to_bytes("key", key), add=check_int("amount", amount))
        if floor is not LEAST:
            op.floor = check_int("floor", floor)
        if ceiling is not MOST:
            op.ceiling = check_int("ceiling", ceiling)
        return self._add(op)

    def spend(self, key: Bytes, amount: int) -> Self:
        """Takes from a counter, and is refused if that would leave less than 0."""
        return self._add(pb.Operation(key_raw=to_bytes("key", key), spend=check_int("amount to spend", amount, 0)))

    def credit(self, key: Bytes, amount: int) -> Self:
        """An add with no bounds and no result. Commits over several partitions do not wait for each other's credits."""
        return self._add(pb.Operation(key_raw=to_bytes("key", key), credit=check_int("amount", amount)))

    def delete(self, key: Bytes) -> Self:
        return self._add(pb.Operation(key_raw=to_bytes("key", key), delete=True))

    def delete_prefix(self, prefix: Bytes) -> Self:
        """The prefix may not be empty."""
        return self._add(pb.Operation(delete_prefix_raw=to_bytes("prefix", prefix)))

    def clear_partition(self) -> Self:
        """Deletes every key of the partition. Its request IDs stay."""
        return self._add(pb.Operation(wipe_partition=True))

    def move(self, key: Bytes, to: Bytes) -> Self:
        """Renames a key, and is refused if it is missing or `to` exists."""
        return self._add(pb.Operation(key_raw=to_bytes("key", key), move_to_raw=to_bytes("target", to)))

    def move_to(self, key: Bytes, partition: str, to: Bytes) -> Self:
        """A move to a key of another partition. No later operation may name that key, or a range with it."""
        op = pb.Operation(key_raw=to_bytes("key", key), move_to_raw=to_bytes("target", to))
        op.to_partition = check_name("partition", partition)
        return self._add(op)

    def require(self, *conditions: Condition) -> Self:
        """Adds rules of the trade. One that fails is a refusal, which is final for the ID."""
        for op in [placed(condition, self._here, self._home) for condition in conditions]:
            self._append(op)
        return self


@dataclass(slots=True)
class _Whole:
    """What the views of a `Txn` from its partitions share.

    Of each list only the first entry counts. So threads that add one at the same time agree, with no lock to deadlock on.
    """

    request: pb.CommitRequest
    ids: list[RequestId] = field(default_factory=list)
    calls: list[Attempts] = field(default_factory=list)
    # The only one that may draw the ID. A copy has none.
    process: int | None = field(default_factory=os.getpid)

    @property
    def id(self) -> RequestId:
        if not self.ids:
            if self.process != os.getpid():
                raise invalid(
                    "the Txn was copied, pickled or forked before it had an ID, so it could be a repeat or a new request; "
                    "call with_id on the copy, with the same ID for a repeat and another for each new request"
                )
            self.ids.append(ExpiringId())
        return self.ids[0]

    @property
    def attempts(self) -> Attempts:
        if not self.calls:
            self.calls.append(Attempts())
        return self.calls[0]

    def __reduce__(self) -> tuple[object, ...]:
        """A copy with an ID is the same request. Once that has ended, only the call's beginning keeps it from applying again."""
        ids = self.ids[:1]
        dated = ids and (self.calls or (isinstance(ids[0], NamedId) and ids[0].keep is not None))
        return _Whole, (self.request, ids, [self.attempts.handed_over()] if dated else [], None)

    def __setstate__(self, state: tuple[None, dict[str, Any]]) -> None:
        """Loads a pickle of release 0.8.0."""
        _, slots = state
        self.request, self.process = slots["request"], None
        self.ids = [slots["id"]] if slots["id"] else []
        self.calls = [slots["attempts"].handed_over()] if slots["attempts"] else []


class Txn(Operations):
    """Operations, which run in order, all or none. It is one request with one ID, so committing it again replays its outcome."""

    def __init__(self, partition: str) -> None:
        super().__init__(check_name("partition", partition))
        self._whole = _Whole(pb.CommitRequest(partition=partition))

    @property
    def partition(self) -> str:
        """The home, to which the ID belongs."""
        return self._home

    @property
    def id(self) -> RequestId:
        """Without `with_id`, an expiring ID is drawn when it is first needed."""
        return self._whole.id

    def with_id(self, id: RequestId | str) -> Self:
        """A string is a `NamedId` that is kept for good, unless it looks like a stored ID, which is invalid."""
        id, whole = to_id(id), self._whole
        if whole.ids and not is_same(id, whole.id):
            whole.calls = []
        whole.ids = [id]
        return self

    def get(self, key: Bytes) -> Self:
        """Asks for a key's value, as the operations before leave it. The gets of a commit may return 4 KiB."""
        return self._add(pb.Operation(key_raw=to_bytes("key", key), get=True))

    def guard(self, *conditions: Condition) -> Self:
        """Adds conditions that revalidate earlier reads. One that fails is a conflict, and the ID stays free."""
        self._whole.request.guards.extend([placed(condition, self._here, self._home) for condition in conditions])
        return self

    def _append(self, op: pb.Operation) -> None:
        self._whole.request.ops.append(op)


def next_attempt(txn: Txn) -> tuple[pb.Call, RequestId, Attempts]:
    """Copies the request. All commits of a `Txn` under one ID, by any client, are attempts of one call."""
    whole = txn._whole
    return pb.Call(commit=whole.request), whole.id, whole.attempts
