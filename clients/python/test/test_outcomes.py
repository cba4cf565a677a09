"""What the client sends and reports for each series of answers."""

import asyncio
import math
import random
import threading
import time
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from copy import deepcopy
from datetime import datetime
from typing import Any
from unittest import mock

from rig import APPLIED, BREAK, LONG, SILENCE, failure, fake, in_loop, until
from test_copies import pickled

import catena
from catena import Conflict, Invalid, NamedId, Refused, Retryable, TooOld, Txn, Unknown, WrongCluster
from catena._net.link import Link
from catena._net.openings import Openings
from catena._net.tunnel import Tunnel
from catena.v1 import catena_pb2 as pb

LOST, BUSY, FROZEN = failure("UNKNOWN", "DEADLINE"), failure("RETRYABLE", "OVERLOADED"), failure("RETRYABLE", "FROZEN")
CANCELLED = failure("REFUSED", "CANCELLED")
EMPTY = pb.Answer(snapshot=pb.ReadResponse())


def trade() -> Txn:
    return Txn("p").with_id("order").spend("gold", 1)


class Outcomes(unittest.TestCase):
    @in_loop
    async def test_each_attempt_has_the_same_id_and_beginning(self) -> None:
        async with fake(BUSY, LOST, BREAK, FROZEN, APPLIED) as node, node.client() as client:
            txn = trade()
            with self.assertRaises(Unknown):
                await client.commit(txn)
            await asyncio.sleep(0.01)
            self.assertEqual((await client.commit(txn)).version, 7)
            self.assertEqual([call.commit for call in node.calls], [node.calls[0].commit] * 5)
            self.assertTrue(node.calls[0].commit.began_at_ms)
            self.assertEqual(node.pins, {"fake"})

    @in_loop
    async def test_only_a_recorded_outcome_ends_a_doubt(self) -> None:
        endings: list[tuple[pb.Answer, type[catena.CatenaError], type[catena.CatenaError]]] = [
            (FROZEN, Retryable, Unknown),
            (failure("CONFLICT"), Conflict, Unknown),
            (failure("INVALID", "BAD_REQUEST"), Invalid, Unknown),
            (failure("INVALID", "ID_REUSED"), Invalid, Invalid),
            (failure("REFUSED", "MISSING"), Refused, Refused),
            (failure("TOO_OLD"), TooOld, TooOld),
            (failure("OUTCOME_UNSPECIFIED", "FROZEN"), Unknown, Unknown),
            (pb.Answer(), Unknown, Unknown),
        ]
        for last, sure, doubtful in endings:
            firsts: list[tuple[pb.Answer | str, type[catena.CatenaError]]] = [(BUSY, sure), (LOST, doubtful), (BREAK, doubtful)]
            for first, kind in firsts:
                async with fake(first, last) as node, node.client() as client:
                    txn = trade()
                    # The doubt stays with the transaction.
                    for _ in range(2):
                        with self.subTest(first=first, last=last), self.assertRaises(kind) as raised:
                            await client.commit(txn)
                        self.assertEqual(raised.exception.id, NamedId("order"))

    @in_loop
    async def test_a_call_takes_one_offer_and_none_in_doubt(self) -> None:
        first, second = (failure("TOO_OLD", offer=time) for time in (1000, 2000))
        async with fake(first, second, APPLIED) as node, node.client() as client:
            txn = trade()
            with self.assertRaises(TooOld):
                await client.commit(txn)
            await client.commit(txn)
            self.assertEqual([call.commit.began_at_ms for call in node.calls[1:]], [1000, 1000])
        for doubt in (LOST, BREAK):
            async with fake(doubt, first, APPLIED) as node, node.client() as client:
                with self.assertRaises(TooOld):
                    await client.commit(trade())
        async with fake(APPLIED, first, APPLIED) as node, node.client() as client:
            await client.commit(txn := trade())
            with self.assertRaises(TooOld):
                await client.commit(txn)

    @in_loop
    async def test_a_call_is_fixed_when_it_is_made(self) -> None:
        async with fake(APPLIED, APPLIED, EMPTY) as node, node.client() as client:
            txn, keys = trade(), ["gold"]
            commits, read = [client.commit(txn.with_id(order)) for order in "ab"], client.read("p", get=keys)
            txn.add("late", 1)
            keys.append("late")
            await asyncio.gather(*commits)
            await read
            self.assertEqual([(call.commit.id, len(call.commit.ops)) for call in node.calls[:2]], [("a", 1), ("b", 1)])
            self.assertEqual(node.calls[2].read.get_raw, [b"gold"])

    @in_loop
    async def test_another_keep_and_a_copy_keep_the_doubt(self) -> None:
        async with fake(LOST, FROZEN) as node, node.client() as client:
            txn = trade()
            for id in (NamedId("order"), NamedId("order", keep=LONG)):
                with self.assertRaises(Unknown):
                    await client.commit(txn.with_id(id))
            with self.assertRaises(Unknown):
                await client.commit(pickled(txn))

    @in_loop
    async def test_the_copies_of_a_txn_whose_id_ends_keep_one_beginning(self) -> None:
        async with fake(failure("TOO_OLD", offer=1000)) as node, node.client() as client:
            txn = trade().with_id(NamedId("order", keep=LONG))
            for same in (pickled(txn), pickled(txn), txn):
                await asyncio.sleep(0.002)
                with self.assertRaises(TooOld):
                    await client.commit(same)
            self.assertEqual(len({call.commit.began_at_ms for call in node.calls}), 1)

    @in_loop
    async def test_an_invalid_update_leaves_its_id_free(self) -> None:
        def lazy(run: catena.AsyncRun) -> Iterator[object]:
            yield run.add("gold", 1)

        async with fake(failure("CONFLICT")) as node, node.client() as client:
            for function in (lambda run: run.spend("gold", -5), lazy):
                with self.assertRaises(Invalid):
                    await client.update_with_id("p", "order", function)
            self.assertTrue(all(call.HasField("commit") and not call.commit.ops for call in node.calls))

    @in_loop
    async def test_a_page_that_a_node_has_cut_short_is_invalid(self) -> None:
        short = pb.Answer(snapshot=pb.ReadResponse(pages=[pb.Page(items=[pb.Item(key="a")], next="b")]))
        async with fake(short) as node, node.client() as client:
            for scan in (catena.Scan(), catena.Scan(limit=2)):
                with self.assertRaisesRegex(Invalid, "cut short"):
                    await client.read("p", scan=[scan])
            await client.read("p", scan=[catena.Scan(limit=1)])
            await client.read("p", scan=[catena.Scan()], paged=True)
            # A node of 0.7.0 refuses the field.
            self.assertFalse(any(call.read.paged for call in node.calls))

    @in_loop
    async def test_a_feed_that_opens_after_a_later_call_has_stopped_waiting_is_retryable(self) -> None:
        openings, page = Openings(), asyncio.Future[pb.ChangesResponse]()
        opening = openings.start(lambda: page)
        await openings.wait(time.monotonic())
        page.set_result(pb.ChangesResponse())
        self.assertIsInstance(await opening, Retryable)

    @in_loop
    async def test_a_cancelled_commit_stays_in_doubt(self) -> None:
        async with fake(SILENCE, FROZEN) as node, node.client() as client:
            task = asyncio.create_task(client.commit(txn := trade()))
            await until(lambda: node.calls)
            task.cancel()
            await asyncio.wait([task])
            with self.assertRaises(Unknown):
                await client.commit(txn)

    @in_loop
    async def test_closing_leaves_only_a_sent_write_unknown(self) -> None:
        async with fake(SILENCE) as node, node.client() as client:
            write, read = asyncio.create_task(client.commit(trade())), asyncio.create_task(client.get("p", "k"))
            await until(lambda: len(node.calls) == 2)
            await client.close()
            endings = await asyncio.gather(
                write, read, client.commit(trade()), client.resolve("p", "order"), return_exceptions=True
            )
            self.assertEqual(list(map(type, endings)), [Unknown, Retryable, Retryable, Unknown])

    @in_loop
    async def test_the_deadline_ends_a_call(self) -> None:
        async with fake(SILENCE) as node, node.client() as client:
            # On a slow machine the time can run out before the call is sent.
            with self.assertRaisesRegex(Unknown, "the time ran out"):
                while not node.calls:
                    with suppress(Retryable):
                        await client.commit(trade(), timeout=0.2)

    @in_loop
    async def test_a_silent_node_is_left(self) -> None:
        async with fake(SILENCE, APPLIED) as node, node.client(patience=0.1) as client:
            self.assertEqual((await client.commit(trade())).version, 7)

    @in_loop
    async def test_a_patient_call_keeps_no_other_at_a_silent_node(self) -> None:
        async with fake(SILENCE) as node, node.client() as client:
            contact, lost = await client._directory.connect(None), list[str]()
            link = Link[str](contact, client._tasks, lambda *_: None, lambda: None, lambda some, _: lost.extend(some))
            link.send([("patient", pb.Call(timeout_ms=100_000)), ("hasty", pb.Call(timeout_ms=100))])
            await until(lambda: lost)
            self.assertEqual((lost, link.retired), (["hasty"], True))

    @in_loop
    async def test_a_node_that_sends_bytes_is_not_silent(self) -> None:
        async with fake(SILENCE) as node, node.client() as client:
            contact, lost = await client._directory.connect(None), list[str]()
            self.assertGreater(contact.channel.tunnel.heard, 0)
            link = Link[str](contact, client._tasks, lambda *_: None, lambda: None, lambda some, _: lost.extend(some))
            link.send([("large", pb.Call(timeout_ms=100))])
            while link._now < 3 and not lost:
                contact.channel.tunnel.heard += 1
                await asyncio.sleep(0.01)
            self.assertEqual(lost, [])

    @in_loop
    async def test_a_call_with_no_time_left_keeps_the_doubt(self) -> None:
        async with fake(LOST, FROZEN) as node, node.client() as client:
            txn = trade()
            with self.assertRaises(Retryable):
                await client.commit(txn, timeout=0)
            for timeout in (LONG, -1):
                with self.assertRaises(Unknown):
                    await client.commit(txn, timeout=timeout)

    @in_loop
    async def test_an_update_that_gives_up_takes_the_offer_to_its_resolve(self) -> None:
        async with fake(failure("UNKNOWN", "CLOCK_AHEAD", offer=1000), APPLIED) as node, node.client() as client:
            await client.update_with_id("p", "order", lambda _: 1 / 0)
            self.assertEqual(node.calls[-1].resolve.began_at_ms, 1000)

    @in_loop
    async def test_a_feed_is_retryable_at_a_member_and_while_its_pages_lack_a_shard(self) -> None:
        lacking = pb.ChangesResponse(cursor="c", transactions=[pb.Transaction()], message="the page lacks shard 1")
        async with fake() as node, node.client() as client:
            for node.page in (None, lacking):
                with self.assertRaises(Retryable):
                    async for _ in client.changes("oldest", timeout=0.5):
                        pass

    @in_loop
    async def test_a_feed_that_is_connecting_ends_with_its_client(self) -> None:
        callers: list[asyncio.StreamWriter] = []
        server = await asyncio.start_server(lambda _, writer: callers.append(writer), "127.0.0.1", 0)
        async with catena.AsyncClient(f"127.0.0.1:{server.sockets[0].getsockname()[1]}") as client:
            step = asyncio.ensure_future(anext(client.changes("oldest", timeout=0)))
            await until(lambda: callers)
        with self.assertRaises(Retryable):
            await step
        server.close()
        callers[0].close()

    @in_loop
    async def test_a_tunnel_lets_no_other_program_through(self) -> None:
        async with fake(APPLIED) as node:
            tunnel = Tunnel(await asyncio.open_connection(*node.address.split(":")))
            reader, writer = await asyncio.open_connection(*(await tunnel.listen())[0].split(":"))
            writer.write(b"CONNECT guess HTTP/1.0\r\n\r\n")
            self.assertEqual(await reader.read(1), b"")
            writer.close()
            tunnel.close()

    @in_loop
    async def test_calls_share_a_message(self) -> None:
        async with fake(APPLIED) as node, node.client() as client:
            await asyncio.gather(*(client.commit(Txn("p").add("n", 1)) for _ in range(100)))
            self.assertEqual((node.messages, len({call.commit.expiring_id for call in node.calls})), (1, 100))

    @in_loop
    async def test_an_update_in_doubt_resolves_before_it_gives_up(self) -> None:
        for last in (APPLIED, CANCELLED, FROZEN):
            runs = iter([1])

            async def once(run: catena.AsyncRun, runs: Any = runs) -> None:
                run.add("n", 1 // next(runs, 0))

            async with fake(LOST, failure("CONFLICT"), last) as node, node.client() as client:
                [ending] = await asyncio.gather(client.update("p", once), return_exceptions=True)
                want = catena.Result if last is APPLIED else ZeroDivisionError if last is CANCELLED else Unknown
                self.assertIsInstance(ending, want)
                self.assertEqual(node.calls[2].resolve.expiring_id, node.calls[0].commit.expiring_id)

    @in_loop
    async def test_another_cluster_gets_no_call(self) -> None:
        async with fake(APPLIED, cluster_id="ours") as ours, fake(APPLIED, cluster_id="theirs") as theirs:
            async with theirs.client(cluster_id="ours") as client:
                with self.assertRaisesRegex(WrongCluster, "belongs to theirs"):
                    await client.commit(trade())
            both = [theirs.address, ours.address]
            async with catena.AsyncClient(both, timeout=LONG) as client:
                with self.assertRaisesRegex(WrongCluster, "correct the addresses"):
                    await client.commit(trade())
            async with catena.AsyncClient(both, cluster_id="ours", timeout=LONG) as client:
                await client.commit(trade())
            self.assertEqual(theirs.calls, [])


class OneId(unittest.TestCase):
    def test_threads_agree_on_it(self) -> None:
        txn, both = Txn("p"), threading.Barrier(2)

        def draw(size: int) -> bytes:
            both.wait(LONG)
            return random.randbytes(size)

        with mock.patch("os.urandom", draw), ThreadPoolExecutor(2) as threads:
            self.assertEqual(len(set(threads.map(lambda _: txn.id, range(2)))), 1)

    def test_a_copy_has_it_or_is_invalid(self) -> None:
        txn = Txn("p").add("gold", 1)
        for early in (pickled(txn), deepcopy(txn)):
            self.assertRaisesRegex(Invalid, "before it had an ID", getattr, early, "id")
        with mock.patch("os.getpid", lambda: 0):
            self.assertRaisesRegex(Invalid, "before it had an ID", getattr, txn, "id")
        self.assertEqual({txn.id}, {pickled(txn).id, pickled(txn.in_partition("guest")).id, deepcopy(txn).id})

    def test_its_text_is_no_name(self) -> None:
        id = catena.ExpiringId()
        for text in (id.uuid, id.uuid.upper(), str(id), str(NamedId("order"))):
            with self.subTest(text), self.assertRaisesRegex(Invalid, "say which"):
                Txn("p").with_id(text)
        self.assertEqual(Txn("p").with_id(NamedId(id.uuid)).id, NamedId(id.uuid))


class BadInput(unittest.TestCase):
    def test_it_is_named_and_nothing_is_sent(self) -> None:
        txn: Any = Txn("p")
        api: Any = catena
        # No call gets as far as the network.
        client = api.Client("127.0.0.1:17099")
        mistakes: list[tuple[str, Callable[[], object]]] = [
            ("partition is empty", lambda: Txn("")),
            ("key must be str or bytes, not NoneType", lambda: txn.put(None, "v")),
            ("value must be str or bytes, not int", lambda: txn.put("k", 5)),
            ("lone surrogate", lambda: txn.put("\ud800", "v")),
            ("must be an int, not float", lambda: txn.add("k", 1.5)),
            ("must be an int, not bool", lambda: txn.add("k", True)),
            ("floor must be an int", lambda: txn.add("k", -1, floor=None)),
            ("amount must be from", lambda: txn.add("k", 2**63)),
            ("spend must be from 0", lambda: txn.spend("k", -1)),
            ("ttl must be", lambda: txn.put_for("k", "v", math.nan)),
            ("no time zone", lambda: txn.expire_at("k", datetime(2100, 1, 1))),
            ("request ID must be", lambda: txn.with_id(None)),
            ("request ID is empty", lambda: txn.with_id("")),
            ("over the limit of 128", lambda: txn.with_id("é" * 65)),
            ("version 7", lambda: catena.ExpiringId("8c0f6b1e-3f5a-4c1d-9b7e-2a6d4e8f0c13")),
            ("condition must be", lambda: txn.require(None)),
            ("prefix must be", lambda: api.Scan(None)),
            ("limit must be from 0", lambda: catena.Scan(limit=-1)),
            ("not HOST:PORT", lambda: catena.Client("http://db1:7400")),
            ("cluster ID is empty", lambda: catena.Client("db1:7400", cluster_id="")),
            ("cannot use", lambda: catena.Client("db1:7400", tls=catena.Tls("", "", ""))),
            ("timeout must be", lambda: client.get("p", "k", timeout=math.nan)),
            ("keys must be a list", lambda: client.read("p", get="gold")),
            ("scan must be of the type Scan", lambda: client.scan("p", "gold/")),
            ("over the limit of 8 MiB", lambda: client.commit(Txn("p").put("k", bytes(10 << 20)))),
            ("needs an AsyncClient", lambda: client.update("p", asyncio.sleep)),
            ("start of a feed", lambda: next(client.changes("yesterday"))),
            ("share must be from 0 to 3", lambda: next(client.changes("now", catena.Feed(share=(4, 4))))),
        ]
        with client:
            for message, mistake in mistakes:
                with self.subTest(message), self.assertRaisesRegex(Invalid, message):
                    mistake()

    def test_a_client_keeps_to_one_event_loop(self) -> None:
        client = catena.AsyncClient("127.0.0.1:17099")
        asyncio.run(client.close())
        with self.assertRaisesRegex(RuntimeError, "event loop"):
            asyncio.run(client.get("p", "k"))
