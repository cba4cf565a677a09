"""Checks of the caller's values. Protobuf would take None for a field that is left out."""

import math
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from typing import TypeVar

from ._errors import invalid

T = TypeVar("T")

Bytes = str | bytes | bytearray | memoryview
"""A key or a value. Text is stored as UTF-8."""
Duration = float | timedelta
"""A number is in seconds."""

LEAST, MOST = -(2**63), 2**63 - 1
EPOCH = datetime.fromtimestamp(0, UTC)
MILLISECOND = timedelta(milliseconds=1)


def to_bytes(what: str, value: Bytes) -> bytes:
    if isinstance(value, str):
        try:
            return value.encode()
        except UnicodeEncodeError:
            raise invalid(f"the {what} has a lone surrogate, which UTF-8 cannot hold") from None
    if isinstance(value, bytes | bytearray | memoryview):
        return bytes(value)
    raise invalid(f"the {what} must be str or bytes, not {type(value).__name__}")


def check_type(what: str, value: T, kind: type) -> T:
    if not isinstance(value, kind):
        raise invalid(f"the {what} must be of the type {kind.__name__}, not {type(value).__name__}")
    return value


def check_name(what: str, value: str) -> str:
    if not to_bytes(what, check_type(what, value, str)):
        raise invalid(f"the {what} is empty")
    return value


def check_int(what: str, value: int, least: int = LEAST, most: int = MOST) -> int:
    if isinstance(value, bool) or not isinstance(value, int):
        raise invalid(f"the {what} must be an int, not {type(value).__name__}")
    if not least <= value <= most:
        raise invalid(f"the {what} must be from {least} to {most}")
    return value


def to_list(what: str, values: Iterable[T]) -> list[T]:
    # One key in place of a list would be read letter by letter.
    if isinstance(values, str | bytes | bytearray | memoryview) or not isinstance(values, Iterable):
        raise invalid(f"the {what} must be a list, not {type(values).__name__}")
    return list(values)


def to_seconds(what: str, duration: Duration) -> float:
    seconds = duration.total_seconds() if isinstance(duration, timedelta) else duration
    if isinstance(seconds, bool) or not isinstance(seconds, int | float) or not 0 < seconds < MOST // 1000:
        raise invalid(f"the {what} must be a timedelta or a number of seconds, above 0 and not endless")
    return seconds


def time_left(timeout: Duration) -> float:
    """What is left of a budget may be nothing. The call then ends as at its deadline, which keeps a write's doubt."""
    is_spent = timeout <= timedelta() if isinstance(timeout, timedelta) else isinstance(timeout, int | float) and timeout <= 0
    return 0 if is_spent else to_seconds("timeout", timeout)


def to_ms(what: str, duration: Duration) -> int:
    return max(1, math.floor(to_seconds(what, duration) * 1000 + 0.5))


def check_time(what: str, time: datetime) -> datetime:
    if check_type(what, time, datetime).utcoffset() is None:
        raise invalid(f"the {what} has no time zone")
    return time
