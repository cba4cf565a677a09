"""Request IDs, which make a write take effect once, however often and from wherever it is sent."""

import os
import re
import time
from copy import copy
from dataclasses import dataclass, field

from ._errors import invalid
from ._input import Duration, check_name, check_type, to_ms

_MAX_NAME = 128
_UUID7 = re.compile(r"[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}", re.IGNORECASE)
# How an ID looks once it has been stored as text. Only the caller knows which ID that was.
_STORED = re.compile(rf"{_UUID7.pattern}|ExpiringId\(uuid=.*\)|NamedId\(name=.*\)", re.IGNORECASE)


def _now_ms() -> int:
    return time.time_ns() // 1_000_000


def _new_uuid() -> str:
    now, drawn = f"{_now_ms():012x}", os.urandom(9).hex()
    return f"{now[:8]}-{now[8:]}-7{drawn[:3]}-8{drawn[3:6]}-{drawn[6:]}"


@dataclass(frozen=True, slots=True)
class NamedId:
    """An ID of your choice. The cluster remembers it for good, or for `keep` after its outcome."""

    name: str
    keep: Duration | None = None

    def __post_init__(self) -> None:
        if len(check_name("request ID", self.name).encode()) > _MAX_NAME:
            raise invalid(f"the request ID is over the limit of {_MAX_NAME} bytes")
        if self.keep is not None:
            to_ms("keep", self.keep)


@dataclass(frozen=True, slots=True)
class ExpiringId:
    """A UUID of version 7, which the cluster remembers for its `--id-window`. Without an argument, a new one is drawn."""

    uuid: str = field(default_factory=_new_uuid)

    def __post_init__(self) -> None:
        if not _UUID7.fullmatch(check_type("expiring ID", self.uuid, str)):
            raise invalid("an expiring ID must be a UUID of version 7; any other text can be a NamedId")


RequestId = NamedId | ExpiringId


def to_id(id: RequestId | str) -> RequestId:
    if isinstance(id, NamedId | ExpiringId):
        return id
    if _STORED.fullmatch(check_type("request ID", id, str)):
        raise invalid(f"the text {id!r} may be a stored request ID, so say which: ExpiringId(uuid) or NamedId(name)")
    return NamedId(id)


def is_same(one: RequestId, other: RequestId) -> bool:
    """Whether the cluster takes them for one ID. Another keep makes no other."""
    if isinstance(one, NamedId):
        return isinstance(other, NamedId) and one.name == other.name
    return isinstance(other, ExpiringId) and one.uuid.lower() == other.uuid.lower()


class Attempts:
    """What all attempts of one call share."""

    __slots__ = ("_started", "began_at", "bound", "in_doubt", "running")

    def __init__(self) -> None:
        self.began_at = _now_ms()
        # A write may have arrived whose outcome is not known.
        self.in_doubt = False
        # A write has met the ID's outcome, or the call has taken an offer. With a second it could pass its own fence.
        self.bound = False
        self.running = 0
        self._started = time.monotonic()

    def handed_over(self) -> "Attempts":
        """Returns those of a copy of the call. Neither hears of the other's outcome, so neither may begin again."""
        self.bound = True
        other = copy(self)
        other.in_doubt, other.running = self.in_doubt or self.running > 0, 0
        return other

    def take_offer(self, begin_at: int) -> bool:
        """Moves the call's beginning to a time that a shard has offered, unless that could make it apply twice."""
        # After an hour a shard cannot tell a repeat that has waited from a new call whose clock is behind.
        if self.in_doubt or self.bound or self.running > 1 or time.monotonic() - self._started > 30 * 60:
            return False
        self.began_at, self.bound = begin_at, True
        return True
