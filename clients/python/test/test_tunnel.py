"""The port through which gRPC reaches a node."""

import asyncio
import socket
import unittest
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from typing import NamedTuple
from unittest import mock

from rig import LONG, in_loop, until

from catena._net.tunnel import Connection, Tunnel


class Ends(NamedTuple):
    tunnel: Tunnel
    node: Connection
    caller: Connection
    # It has connected before the caller, and sends nothing.
    stranger: Connection
    place: str


@asynccontextmanager
async def in_use() -> AsyncIterator[Ends]:
    """Each socket of the tunnel has a second descriptor, as in a forked child."""
    async with AsyncExitStack() as undo, asyncio.timeout(LONG):
        near, node = [await asyncio.open_connection(sock=end) for end in socket.socketpair()]
        tunnel = Tunnel(near)
        undo.callback(tunnel.close)
        place, [(_, secret)] = await tunnel.listen()
        stranger, caller = [await asyncio.open_connection(*place.split(":")) for _ in range(2)]
        for _, writer in (node, stranger, caller):
            undo.callback(writer.close)
        await until(lambda: len(tunnel._writers) == 3)
        for writer in tunnel._writers:
            undo.enter_context(writer.get_extra_info("socket").dup())
        caller[1].write(f"CONNECT {secret} HTTP/1.0\r\n\r\n".encode())
        await caller[0].readuntil(b"\r\n\r\n")
        yield Ends(tunnel, node, caller, stranger, place)


class Tunnels(unittest.TestCase):
    @in_loop
    async def test_the_caller_gets_the_nodes_last_bytes_and_its_end(self) -> None:
        async with in_use() as ends:
            ends.node[1].write(bytes(8 << 20))
            ends.node[1].close()
            self.assertEqual(len(await ends.caller[0].read()), 8 << 20)

    @in_loop
    async def test_the_node_sees_it_close(self) -> None:
        async with in_use() as ends:
            ends.tunnel.close()
            self.assertEqual(await ends.node[0].read(), b"")

    @in_loop
    async def test_a_child_does_not_end_its_parents_connection(self) -> None:
        async with in_use() as ends:
            with mock.patch("os.getpid", lambda: 0):
                ends.tunnel.close()
            with ends.node[1].get_extra_info("socket").dup() as node:
                self.assertRaises(BlockingIOError, node.recv, 1)

    @in_loop
    async def test_it_keeps_no_connection_beside_its_caller(self) -> None:
        async with in_use() as ends:
            reader, writer = await asyncio.open_connection(*ends.place.split(":"))
            self.assertEqual([await reader.read(), await ends.stranger[0].read()], [b"", b""])
            writer.close()
            ends.caller[1].write(b"call")
            self.assertEqual(await ends.node[0].readexactly(4), b"call")
