"""What calls wait for, and what they give up on."""

import asyncio
import time
import unittest

from rig import SILENCE, failure, fake, in_loop

from catena import Unknown
from catena._net.link import Link
from catena._net.openings import Openings
from catena.v1 import catena_pb2 as pb


def read_of(partition: str) -> bytes:
    return pb.Call(read=pb.ReadRequest(partition=partition)).SerializeToString()


class Waits(unittest.TestCase):
    @in_loop
    async def test_a_call_to_another_partition_leaves_a_feed_to_open(self) -> None:
        openings, page = Openings(), asyncio.Future[pb.ChangesResponse]()
        opening = openings.start(lambda: page, "p1")
        await openings.wait(time.monotonic(), read_of("p12"))
        page.set_result(pb.ChangesResponse())
        self.assertIsInstance(await opening, pb.ChangesResponse)

    @in_loop
    async def test_a_hasty_call_waits_for_a_young_feed_of_its_partition(self) -> None:
        began, openings, page = time.monotonic(), Openings(), asyncio.Future[pb.ChangesResponse]()
        openings.start(lambda: page, "p1")
        await openings.wait(began, read_of("p1"))
        self.assertGreater(time.monotonic() - began, 0.9)

    @in_loop
    async def test_bytes_without_answers_retire_a_link(self) -> None:
        async with fake(SILENCE) as node, node.client() as client:
            contact = await client._directory.connect(None)
            link = Link[str](contact, client._tasks, lambda *_: None, lambda: None, lambda *_: None)
            link.send([("call", pb.Call(timeout_ms=100))])
            while link._now < 3 and not link.retired:
                contact.channel.tunnel.heard += 1
                await asyncio.sleep(0.01)
            self.assertTrue(link.retired)

    @in_loop
    async def test_a_fast_clock_says_nothing_of_a_shared_id(self) -> None:
        async with fake(failure("INVALID", "CLOCK_AHEAD")) as node, node.client() as client:
            with self.assertRaises(Unknown):
                await client.update_with_id("p", "order", lambda run: run.add("gold", 1))
