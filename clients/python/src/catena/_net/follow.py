"""Fetches the change feed. While it is caught up, each page is asked for when it is wanted, so an empty one is fresh."""

import asyncio
import math
import time
from copy import copy

import grpc
from google.protobuf.any_pb2 import Any
from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet

from .._errors import CatenaError, Retryable, error_of, invalid
from ..v1 import catena_pb2 as pb
from .directory import Contact, Directory
from .dispatcher import MAX_PATIENCE, pause_after
from .survey import Unreachable

_WAIT_MS = 1000
# A node may work on a page for so many seconds, as on a long way with nothing wanted on it. Pings show that it is alive.
_LONGEST_PAGE = 13
# No node would take a request that has got one of these.
_HOPELESS = (grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.PERMISSION_DENIED)
_DETAILS_OF_STATUS = 3
_CODING = (pb.ChangesRequest.SerializeToString, pb.ChangesResponse.FromString)


def _failure_of(error: grpc.aio.AioRpcError) -> CatenaError:
    status = dict(list(error.trailing_metadata() or ())).get("grpc-status-details-bin", b"")
    # The schema of a status is in no package that the client needs otherwise.
    fields = UnknownFieldSet(Empty.FromString(status))
    for field in (fields[i] for i in range(len(fields))):
        if field.field_number == _DETAILS_OF_STATUS:
            return error_of(pb.ChangesResponse.FromString(Any.FromString(field.data).value))
    return invalid(error.details()) if error.code() in _HOPELESS else Retryable(error.details())


class Follower:
    """Goes on from the last cursor, at another node after any failure that may pass."""

    def __init__(self, directory: Directory, request: pb.ChangesRequest, patience: float) -> None:
        self._directory, self._request, self._patience = directory, request, patience
        self._contact: Contact | None = None
        self._last: Contact | None = None
        # A page has caught up only with its own request, so beside quick writers none would. A stream keeps its goal.
        self._behind = False
        self._stream: grpc.aio.UnaryStreamCall | None = None
        self._streaming_since = 0.0
        # It is set from a page that was cut short until all shards are known to answer. A stream ends if one does not.
        self._lacking_since = math.inf
        self._callers_time, self._left_at = 0.0, time.monotonic()
        request.wait_ms = 0

    async def next_page(self, timeout: float) -> pb.ChangesResponse:
        self._callers_time += time.monotonic() - self._left_at
        asked_at, failures = self._now(), 0
        while True:
            try:
                page = await self._fetch(min(self._patience * 2 ** min(failures, 10), MAX_PATIENCE))
            except (ConnectionError, Retryable) as error:
                self._check_cluster()
                if isinstance(error, Unreachable) and error.hopeless and error.stranger:
                    raise error.stranger from None
                if self._now() - min(asked_at, self._lacking_since) > timeout:
                    raise Retryable(f"the time ran out: {error}", reason="DEADLINE") from error
            else:
                self._left_at = time.monotonic()
                return page
            await self.aclose()
            await asyncio.sleep(pause_after(failures))
            failures += 1

    def _now(self) -> float:
        """This clock stands still while the caller has a page in hand."""
        return time.monotonic() - self._callers_time

    async def aclose(self) -> None:
        self._end_stream()
        if self._contact:
            self._last, self._contact = self._contact, None
            await self._last.channel.close()

    async def _fetch(self, patience: float) -> pb.ChangesResponse:
        contact = self._contact = self._contact or await self._directory.connect(self._last, ping_timeout=patience)
        self._directory.refresh(contact)
        self._check_cluster()
        streamed = self._behind
        page = await (self._read if streamed else self._ask)(contact, _LONGEST_PAGE + patience)
        self._check_cluster()
        self._request.cursor, self._behind = page.cursor, not page.caught_up
        if page.caught_up or (streamed and self._now() - self._streaming_since > _LONGEST_PAGE):
            self._lacking_since = math.inf
        elif page.message:
            self._lacking_since = min(self._lacking_since, self._now())
        if page.caught_up:
            self._end_stream()
            # A stream's goal is older than the caller's question.
            page.caught_up = not (streamed and self._request.wait_ms)
            self._request.wait_ms = _WAIT_MS
        return page

    async def _ask(self, contact: Contact, timeout: float) -> pb.ChangesResponse:
        changes = contact.channel.calls.unary_unary("/catena.v1.Catena/Changes", *_CODING)
        try:
            page: pb.ChangesResponse = await changes(self._request, metadata=contact.metadata, timeout=timeout)
        except grpc.aio.AioRpcError as error:
            raise _failure_of(error) from None
        return page

    async def _read(self, contact: Contact, timeout: float) -> pb.ChangesResponse:
        """If the stream has failed for good, the next request for a page tells why."""
        if self._stream is None:
            follow = contact.channel.calls.unary_stream("/catena.v1.Catena/Follow", *_CODING)
            self._stream, self._streaming_since = follow(copy(self._request), metadata=contact.metadata), self._now()
        try:
            page = await asyncio.wait_for(self._stream.read(), timeout)
        except grpc.aio.AioRpcError as error:
            raise ConnectionError(error.details()) from None
        except TimeoutError:
            page = None
        if not isinstance(page, pb.ChangesResponse):
            raise ConnectionError("the node has stopped sending the feed")
        return page

    def _end_stream(self) -> None:
        if self._stream is not None:
            self._stream.cancel()
        self._stream, self._behind = None, False

    def _check_cluster(self) -> None:
        if self._directory.dispute:
            raise copy(self._directory.dispute)
