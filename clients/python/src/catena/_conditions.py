"""Rules for `require`, whose failure is a refusal, and for `guard`, whose failure is a conflict."""

from dataclasses import dataclass

from ._input import Bytes, check_int, check_name, check_type, to_bytes
from .v1 import catena_pb2 as pb


@dataclass(frozen=True, slots=True)
class Condition:
    """One of this module's functions makes it, or a page has it as its guard."""

    message: pb.Operation
    partition: str | None = None
    """Without one, it is about the partition in which it is added."""

    def in_partition(self, partition: str) -> "Condition":
        return Condition(self.message, check_name("partition", partition))


def placed(condition: Condition, here: str, home: str) -> pb.Operation:
    """The condition as a part of a request to `home`, if it is added in the partition `here`."""
    partition = check_type("condition", condition, Condition).partition or here
    message = pb.Operation(partition=None if partition == home else partition)
    message.MergeFrom(condition.message)
    return message


def exists(key: Bytes) -> Condition:
    return Condition(pb.Operation(key_raw=to_bytes("key", key), exists=True))


def absent(key: Bytes) -> Condition:
    return Condition(pb.Operation(key_raw=to_bytes("key", key), exists=False))


def version_is(key: Bytes, version: int) -> Condition:
    """Version 0 means absent."""
    return Condition(pb.Operation(key_raw=to_bytes("key", key), version_is=check_int("version", version, 0, 2**64 - 1)))


def value_is(key: Bytes, value: Bytes) -> Condition:
    return Condition(pb.Operation(key_raw=to_bytes("key", key), value_is_raw=to_bytes("value", value)))


def at_least(key: Bytes, amount: int) -> Condition:
    """A missing counter is 0."""
    return Condition(pb.Operation(key_raw=to_bytes("key", key), at_least=check_int("amount", amount)))


def at_most(key: Bytes, amount: int) -> Condition:
    """A missing counter is 0."""
    return Condition(pb.Operation(key_raw=to_bytes("key", key), at_most=check_int("amount", amount)))


def range_is(start: Bytes, end: Bytes, digest: bytes) -> Condition:
    """The guard of a page, from its parts."""
    found = pb.RangeDigest(start_raw=to_bytes("start", start), end_raw=to_bytes("end", end), digest=to_bytes("digest", digest))
    return Condition(pb.Operation(range_is=found))
