"""Carries a gRPC channel over a connection that Python has made.

gRPC shows neither the server's certificate, whose role must be checked, nor the bytes of a message that is still on its way.
"""

import asyncio
import os
import secrets
import socket
from contextlib import suppress

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Tunnel:
    """A port on the loopback. Only one caller gets through, and it must know the secret, since it acts with our certificate.

    The port stays ours until `close`, so a channel that connects again reaches no other program.
    A forked child holds copies of the sockets, so a peer sees one end only if it is shut down as well as closed.
    """

    def __init__(self, node: Connection) -> None:
        # The bytes that have come from the node.
        self.heard = 0
        self._node: Connection | None = node
        self._writers = {node[1]}
        self._process = os.getpid()
        self._secret = secrets.token_hex()
        self._server: asyncio.Server | None = None

    async def listen(self) -> tuple[str, list[tuple[str, str]]]:
        """Returns the address and the options of the channel."""
        # The loop accepts a whole backlog at each turn, and each connection takes a file until it is turned away.
        self._server = await asyncio.start_server(self._serve, "127.0.0.1", 0, backlog=8)
        port = self._server.sockets[0].getsockname()[1]
        return f"127.0.0.1:{port}", [("grpc.http_connect_server", self._secret)]

    def close(self) -> None:
        if self._server:
            self._server.close()
        self._node = None
        self._cut(self._writers)

    def _cut(self, writers: set[asyncio.StreamWriter]) -> None:
        for writer in writers:
            # A child would end its parent's connection.
            if os.getpid() == self._process and not writer.is_closing():
                with suppress(OSError), writer.get_extra_info("socket").dup() as end:
                    end.shutdown(socket.SHUT_RDWR)
            writer.transport.abort()

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if not self._node:
            self._cut({writer})
            return
        self._writers.add(writer)
        # Python would log a cancellation, which comes when the loop ends before the client is closed.
        with suppress(OSError, EOFError, asyncio.LimitOverrunError, asyncio.CancelledError):
            head, wanted = await reader.readuntil(b"\r\n\r\n"), f"CONNECT {self._secret} ".encode()
            if secrets.compare_digest(head[: len(wanted)], wanted) and (node := self._node):
                self._node = None
                self._cut(self._writers - {writer, node[1]})
                writer.write(b"HTTP/1.0 200 OK\r\n\r\n")
                await asyncio.gather(self._copy(reader, node[1], heard=False), self._copy(node[0], writer, heard=True))
        self._writers.remove(writer)
        writer.close()

    async def _copy(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, *, heard: bool) -> None:
        with suppress(OSError):
            while data := await source.read(1 << 20):
                self.heard += len(data) if heard else 0
                sink.write(data)
                await sink.drain()
        if sink.is_closing():
            return
        if sink.can_write_eof():
            with suppress(OSError):
                sink.write_eof()
        else:
            # TLS has a message of its own for the end.
            sink.close()
