"""Connections to one machine: HTTP for questions about its cluster, and gRPC for calls."""

import _thread
import asyncio
import json
import os
import re
import socket
import ssl
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import AsyncExitStack, contextmanager, suppress
from dataclasses import dataclass
from http import HTTPStatus
from http.client import HTTPException, HTTPResponse
from io import BytesIO
from ipaddress import ip_address
from os import PathLike
from types import SimpleNamespace
from typing import Any, NamedTuple

import grpc

from .._errors import invalid, wrong_cluster
from .tunnel import Connection, Tunnel

_TIMEOUT = 5
_MAX_DOCUMENT = 64 << 20
_ADDRESS = re.compile(r"(?:\[([0-9a-fA-F:.]+)\]|([\w.-]+)):(\d{1,5})", re.ASCII)
_CHANNEL_OPTIONS = (
    # A transaction of the feed comes whole.
    ("grpc.max_receive_message_length", 32 << 20),
    # Only this client may repeat a call, since it must know of every attempt.
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    # A new channel must not inherit a dead connection, or its waits.
    ("grpc.use_local_subchannel_pool", 1),
)
_HTTP1, _HTTP2 = "http/1.1", "h2"

# The process that has made a channel, if any has.
_grpc_users: set[int] = set()


@dataclass(frozen=True, slots=True)
class Tls:
    """The paths of PEM files. They are read again for each new connection, so a renewed certificate needs no restart."""

    ca_file: str | PathLike[str]
    cert_file: str | PathLike[str]
    key_file: str | PathLike[str]


class Target(NamedTuple):
    """One of the machines behind an address. A name can have many, and a stale record can lead to another cluster."""

    address: str
    host: str
    ip: str
    port: int

    @property
    def place(self) -> str:
        return f"[{self.ip}]:{self.port}" if ":" in self.ip else f"{self.ip}:{self.port}"


def split_address(address: str) -> tuple[str, int]:
    parts = _ADDRESS.fullmatch(address)
    if not parts or not 0 < int(parts[3]) < 65536:
        raise invalid(f"the address {address!r} is not HOST:PORT")
    return parts[1] or parts[2], int(parts[3])


def _look_up(host: str, found: Future[list[str]]) -> None:
    try:
        found.set_result([str(place[0]) for *_, place in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)])
    except Exception as error:
        found.set_exception(error)


async def _ips_of(host: str) -> list[str]:
    """The loop's own look-up needs its default executor, which may be busy, and is shut down once the main thread has ended."""
    with suppress(ValueError):
        return [str(ip_address(host))]
    found: Future[list[str]] = Future()
    found.set_running_or_notify_cancel()
    try:
        # A `Thread` would make the loop wait for its start, during which a finalizer may be waiting for the loop.
        _thread.start_new_thread(_look_up, (host, found))
    except RuntimeError:
        # Python starts no thread while it exits.
        _look_up(host, found)
    return await asyncio.wait_for(asyncio.wrap_future(found), _TIMEOUT)


async def targets_of(address: str) -> list[Target]:
    host, port = split_address(address)
    try:
        ips = await _ips_of(host)
    except (OSError, UnicodeError) as error:
        raise ConnectionError(f"the name {host} was not found: {str(error) or 'there is no answer'}") from error
    # The final dot of a full name is only for the resolver.
    return [Target(address, host.removesuffix("."), ip, port) for ip in dict.fromkeys(ips)]


def is_forked() -> bool:
    """Whether this process has inherited gRPC's state. With it a child gets no answers, and takes those of its parent."""
    return bool(_grpc_users) and os.getpid() not in _grpc_users


def _context_of(files: Tls, protocol: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # The CA need not be a root.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    context.set_alpn_protocols([protocol])
    context.load_verify_locations(files.ca_file)
    context.load_cert_chain(files.cert_file, files.key_file, password="")
    return context


def _document_of(reply: bytes) -> dict[str, Any]:
    source: Any = SimpleNamespace(makefile=lambda _: BytesIO(reply))
    response = HTTPResponse(source)
    response.begin()
    body = response.read()
    if response.status != HTTPStatus.OK:
        raise ValueError(body[:500].decode(errors="replace").strip() or f"the answer has the status {response.status}")
    if not isinstance(document := json.loads(body), dict):
        raise ValueError("the answer is not that of a node")
    return document


@contextmanager
def _failing_as(target: Target) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, HTTPException) as error:
        raise ConnectionError(f"{target.place}: {str(error) or 'there is no answer'}") from error


class Channel(NamedTuple):
    calls: grpc.aio.Channel
    tunnel: Tunnel

    async def close(self) -> None:
        self.tunnel.close()
        await self.calls.close()


class Dialer:
    """Its methods raise `ConnectionError` if the machine is of no use."""

    def __init__(self, files: Tls | None) -> None:
        self._files = files
        try:
            self._contexts = {protocol: _context_of(files, protocol) for protocol in (_HTTP1, _HTTP2) if files}
        except (OSError, TypeError) as error:
            raise invalid(f"cannot use {files}: {error}") from error

    async def cluster_of(self, target: Target) -> str:
        cluster = (await self._ask(target, "/v1/cluster")).get("cluster")
        if not isinstance(cluster, str) or not cluster:
            raise ConnectionError(f"{target.place} has not joined a cluster yet")
        if cluster.startswith("retired:"):
            raise wrong_cluster(f"that of {target.place} is retired for good")
        return cluster

    async def nodes_of(self, target: Target) -> list[str]:
        """Returns the addresses of all the cluster's nodes, dead ones included."""
        return [node["address"] for node in (await self._ask(target, "/v1/map")).get("nodes") or []]

    async def open(self, target: Target, ping_timeout: float | None) -> Channel:
        """Returns once the channel is connected, so that no call is in doubt for want of a connection."""
        options: list[tuple[str, object]] = [*_CHANNEL_OPTIONS, ("grpc.default_authority", target.address)]
        options.append(("grpc.http2_scheme", "https" if self._files else "http"))
        if ping_timeout:
            options += [("grpc.keepalive_time_ms", 2000), ("grpc.http2.max_pings_without_data", 0)]
            options += [(name, int(1000 * ping_timeout)) for name in ("grpc.keepalive_timeout_ms", "grpc.http2.ping_timeout_ms")]
        with _failing_as(target):
            async with AsyncExitStack() as undo, asyncio.timeout(_TIMEOUT):
                tunnel = Tunnel(await self._connect(target, _HTTP2))
                undo.callback(tunnel.close)
                place, through = await tunnel.listen()
                options += through
                _grpc_users.add(os.getpid())
                channel = await undo.enter_async_context(grpc.aio.insecure_channel(place, options))
                while (state := channel.get_state(try_to_connect=True)) != grpc.ChannelConnectivity.READY:
                    if state == grpc.ChannelConnectivity.TRANSIENT_FAILURE:
                        raise ValueError("it takes no gRPC connection")
                    await channel.wait_for_state_change(state)
                undo.pop_all()
        return Channel(channel, tunnel)

    async def _connect(self, target: Target, protocol: str) -> Connection:
        if not self._files:
            return await asyncio.open_connection(target.ip, target.port)
        # While the files are being replaced, the last good ones serve.
        with suppress(OSError):
            self._contexts[protocol] = _context_of(self._files, protocol)
        reader, writer = await asyncio.open_connection(
            target.ip, target.port, ssl=self._contexts[protocol], server_hostname=target.host
        )
        if not any(("organizationalUnitName", "catena-node") in part for part in writer.get_extra_info("peercert")["subject"]):
            writer.transport.abort()
            raise ValueError("the server's certificate does not have the role node")
        return reader, writer

    async def _ask(self, target: Target, path: str) -> dict[str, Any]:
        with _failing_as(target):
            return _document_of(await asyncio.wait_for(self._get(target, path), _TIMEOUT))

    async def _get(self, target: Target, path: str) -> bytes:
        reader, writer = await self._connect(target, _HTTP1)
        try:
            writer.write(f"GET {path} HTTP/1.1\r\nHost: {target.address}\r\nConnection: close\r\n\r\n".encode())
            reply = bytearray()
            while len(reply) < _MAX_DOCUMENT and (part := await reader.read(1 << 20)):
                reply += part
            return bytes(reply)
        finally:
            writer.transport.abort()
