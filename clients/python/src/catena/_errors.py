"""One exception for each outcome but applied."""

from __future__ import annotations

from typing import TYPE_CHECKING, ClassVar

from .v1 import catena_pb2 as pb

if TYPE_CHECKING:
    from ._ids import RequestId


class CatenaError(Exception):
    """How a call has failed. Only after `Unknown` and `TooOld` may its write have happened."""

    outcome: ClassVar[str]

    def __init__(
        self, message: str, *, reason: str | None = None, op: int | None = None, replay: bool = False, id: RequestId | None = None
    ) -> None:
        super().__init__(message)
        self.reason = reason
        """The schema's name for it, such as "BELOW_FLOOR"."""
        self.op = op
        """The index of the refused operation, or of the guard in conflict."""
        self.replay = replay
        """Whether an earlier attempt recorded the outcome."""
        self.id = id
        """A write's ID."""


class Refused(CatenaError):
    """Nothing changed, and the same ID is always refused."""

    outcome = "REFUSED"


class Conflict(CatenaError):
    """A guard failed, and nothing changed."""

    outcome = "CONFLICT"


class Invalid(CatenaError):
    """The request breaks a rule or a limit."""

    outcome = "INVALID"


class Retryable(CatenaError):
    """The call had no effect, and never will."""

    outcome = "RETRYABLE"


class Unknown(CatenaError):
    """The write may have been applied, or may be yet. Commit the same `Txn` again, or resolve its ID."""

    outcome = "UNKNOWN"


class TooOld(CatenaError):
    """The cluster no longer knows the ID's outcome, or has dropped what a feed's start needs."""

    outcome = "TOO_OLD"


class WrongCluster(Invalid):
    """The client's addresses lead to another cluster."""


_BY_OUTCOME: dict[int, type[CatenaError]] = {
    pb.Outcome.Value(kind.outcome): kind for kind in (Refused, Conflict, Invalid, Retryable, TooOld)
}
_REASONS = {number: name for name, number in pb.Reason.items() if number}


def invalid(message: str) -> Invalid:
    return Invalid(f"invalid: {message}", reason="BAD_REQUEST")


def wrong_cluster(message: str) -> WrongCluster:
    return WrongCluster(f"wrong cluster: {message}", reason="BAD_REQUEST")


def error_of(failure: pb.CallFailure | pb.ChangesResponse) -> CatenaError:
    # An outcome of a later release says nothing that this client may rely on.
    error = _BY_OUTCOME.get(failure.outcome, Unknown)(failure.message, reason=_REASONS.get(failure.reason))
    if isinstance(failure, pb.CallFailure):
        error.op = failure.op if failure.HasField("op") else None
        error.replay = failure.replay
    return error


def is_recorded(error: CatenaError) -> bool:
    """Whether the ID's record has decided the outcome, so that no repeat can change it."""
    return isinstance(error, Refused | TooOld) or error.reason == "ID_REUSED"


def last_answer(error: CatenaError) -> CatenaError:
    """What a call's last attempt got, even if an earlier one leaves the outcome unknown."""
    return error.__cause__ if isinstance(error, Unknown) and isinstance(error.__cause__, CatenaError) else error
