"""Connections to one machine: HTTP for questions about its cluster, and gRPC for calls."""

import asyncio
import json
import re
import socket
import ssl
from contextlib import suppress
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any, NamedTuple

import grpc

from .._errors import invalid, wrong_cluster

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


async def targets_of(address: str) -> list[Target]:
    host, port = split_address(address)
    try:
        found = await asyncio.wait_for(asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM), _TIMEOUT)
    except (OSError, UnicodeError) as error:
        raise ConnectionError(f"the name {host} was not found: {str(error) or 'there is no answer'}") from error
    return list(dict.fromkeys(Target(address, host, str(place[0]), port) for *_, place in found))


class _Credentials:
    def __init__(self, files: Tls) -> None:
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.context.minimum_version = ssl.TLSVersion.TLSv1_3
        pems = [Path(file).read_bytes() for file in (files.ca_file, files.key_file, files.cert_file)]
        self.context.load_verify_locations(files.ca_file)
        self.context.load_cert_chain(files.cert_file, files.key_file, password="")
        self.channel = grpc.ssl_channel_credentials(*pems)


class Dialer:
    """Its methods raise `ConnectionError` if the machine is of no use."""

    def __init__(self, files: Tls | None) -> None:
        self._files = files
        try:
            self._credentials = _Credentials(files) if files else None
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

    async def open(self, target: Target, ping_timeout: float | None) -> grpc.aio.Channel:
        """Returns once the channel is connected, so that no call is in doubt for want of a connection."""
        options = list(_CHANNEL_OPTIONS)
        if ping_timeout:
            options += [("grpc.keepalive_time_ms", 2000), ("grpc.http2.max_pings_without_data", 0)]
            options += [(name, int(1000 * ping_timeout)) for name in ("grpc.keepalive_timeout_ms", "grpc.http2.ping_timeout_ms")]
        if credentials := self._renewed():
            name = ("grpc.ssl_target_name_override", target.host)
            channel = grpc.aio.secure_channel(target.place, credentials.channel, [*options, name])
        else:
            channel = grpc.aio.insecure_channel(target.place, options)
        try:
            async with asyncio.timeout(_TIMEOUT):
                while (state := channel.get_state(try_to_connect=True)) != grpc.ChannelConnectivity.READY:
                    if state == grpc.ChannelConnectivity.TRANSIENT_FAILURE:
                        raise ConnectionError(f"{target.place} takes no gRPC connection")
                    await channel.wait_for_state_change(state)
        except BaseException as error:
            await channel.close()
            if isinstance(error, TimeoutError):
                raise ConnectionError(f"{target.place}: there is no answer") from error
            raise
        return channel

    def _renewed(self) -> _Credentials | None:
        # While the files are being replaced, the last good ones serve.
        with suppress(OSError):
            self._credentials = _Credentials(self._files) if self._files else None
        return self._credentials

    async def _ask(self, target: Target, path: str) -> dict[str, Any]:
        try:
            head, _, body = (await asyncio.wait_for(self._get(target, path), _TIMEOUT)).partition(b"\r\n\r\n")
            if head.split()[1:2] != [b"200"]:
                raise ValueError(body[:500].decode(errors="replace").strip() or "there is no answer of a node")
            if not isinstance(document := json.loads(body), dict):
                raise ValueError("the answer is not that of a node")
            return document
        except (OSError, ValueError) as error:
            raise ConnectionError(f"{target.place}: {str(error) or 'there is no answer'}") from error

    async def _get(self, target: Target, path: str) -> bytes:
        tls = self._renewed()
        reader, writer = await asyncio.open_connection(
            target.ip, target.port, ssl=tls.context if tls else None, server_hostname=target.host if tls else None
        )
        try:
            if tls and not any(
                ("organizationalUnitName", "catena-node") in n for n in writer.get_extra_info("peercert")["subject"]
            ):
                raise ValueError("the server's certificate does not have the role node")
            # In HTTP/1.0 a reply has no chunks, and ends with its connection.
            writer.write(f"GET {path} HTTP/1.0\r\nHost: {target.address}\r\n\r\n".encode())
            reply = bytearray()
            while len(reply) < _MAX_DOCUMENT and (part := await reader.read(1 << 20)):
                reply += part
            return bytes(reply)
        finally:
            writer.transport.abort()
