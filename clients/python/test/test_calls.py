"""Updates, scans, the feed, TLS and the manual, on a real cluster."""

import asyncio
import itertools
import random
import re
import subprocess
import sys
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from rig import LONG, cluster, command, in_loop, keep_feed, new_partition

import catena
from catena import Feed, Scan, Txn

PACKAGE = Path(__file__).parents[1]
ALONE = ("--nodes", "1", "--replicas", "1", "--min-copies", "1")


class Calls(unittest.TestCase):
    address: str
    client: catena.Client

    @classmethod
    def setUpClass(cls) -> None:
        cls.address, _ = cls.enterClassContext(cluster(*ALONE))
        keep_feed(cls.address)
        cls.client = cls.enterClassContext(catena.Client(cls.address, timeout=LONG, patience=100))

    def test_the_manual(self) -> None:
        example = (PACKAGE / "examples/shop.py").read_text()
        manual = (PACKAGE / "../../docs/build/python.md").read_text()
        first, *others = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
        self.assertEqual(first, example)
        # The later examples go on from the first, each with a client that is open.
        opening = "client = catena.Client(sys.argv[1], timeout=60)\n"
        program = opening.join([first, *others])
        printed = subprocess.run([sys.executable, "-c", program, self.address], check=True, stdout=subprocess.PIPE, text=True)
        self.assertEqual(printed.stdout, "".join(re.findall(r"```text\n(.*?)```", manual, re.DOTALL)))

    def test_a_range_that_no_reply_holds(self) -> None:
        p, keys = new_partition(), [f"k{i:04}" for i in range(1200)]
        for first in range(0, len(keys), 200):
            txn = Txn(p)
            for key in keys[first : first + 200]:
                txn.put(key, bytes(8000))
            self.client.commit(txn)
        with self.assertRaises(catena.Invalid):
            self.client.read(p, scan=[Scan()])
        [page] = self.client.read(p, scan=[Scan()], paged=True).pages
        self.assertTrue(page.next and len(page.items) < len(keys))
        for scan, want in ((Scan("k"), keys), (Scan(limit=1150, reverse=True), keys[:49:-1])):
            self.assertEqual([item.key for item in self.client.scan(p, scan)], want)
            self.assertEqual([item.key for item in self.client.browse(p, scan)], want)
            self.assertEqual(self.client.count(p, scan), len(want))

    def test_adjoining_pages_count_as_one_range(self) -> None:
        p = new_partition()
        self.client.commit(Txn(p).put("a", "").put("b", "").put("c", ""))

        def fill(run: catena.Run) -> None:
            for start, end in (("b", "c"), ("", "b"), ("c", "")):
                run.scan(Scan(start=start, end=end))
            for i in range(999):
                run.put(str(i), "")

        self.client.update(p, fill)

    def test_a_feed_catches_up_beside_quicker_writers(self) -> None:
        p, written = new_partition(), itertools.count()

        def write_two_pages() -> None:
            for _ in range(2):
                self.client.commit(Txn(p).put(str(next(written)), bytes(3 << 19)))

        write_two_pages()
        for batch in self.client.changes("oldest", Feed(partition=p)):
            if batch.caught_up:
                break
            if batch.transactions:
                self.assertLess(next(written), 50)
                write_two_pages()

    def test_threads_update_two_partitions(self) -> None:
        p, guest = new_partition(), new_partition()

        def step(_: int) -> None:
            caller = threading.current_thread()

            def move_one(run: catena.Run) -> None:
                here, there = run.get("n").counter, run.in_partition(guest).get("n").counter
                self.assertEqual((here, threading.current_thread()), (-there, caller))
                run.set_counter("n", here + 1).in_partition(guest).set_counter("n", there - 1)

            self.client.update(p, move_one)

        with ThreadPoolExecutor(4) as threads:
            list(threads.map(step, range(20)))
        items = self.client.read(p, get=[catena.Place(guest, "n"), "n"]).items
        self.assertEqual([item.counter for item in items], [-20, 20])

    @in_loop
    async def test_an_update_admits_no_phantom(self) -> None:
        p = new_partition()

        async def sit(run: catena.AsyncRun) -> None:
            taken, _ = await asyncio.gather(run.scan(Scan("seat/")), run.get("other"))
            if len(taken) < 3:
                run.put(f"seat/{new_partition()}", "")

        async with catena.AsyncClient(self.address, timeout=LONG) as client:
            await asyncio.gather(*(client.update(p, sit) for _ in range(12)))
            self.assertEqual(len([item async for item in client.browse(p)]), 3)

    def test_an_update_with_an_id_can_be_repeated(self) -> None:
        p = new_partition()

        def buy(run: catena.Run) -> None:
            if not run.get("gold").counter:
                raise LookupError
            run.spend("gold", 1)

        self.assertRaises((LookupError, catena.Refused), self.client.update_with_id, p, "early", buy)
        self.assertRaises(LookupError, self.client.update, p, buy)
        self.client.commit(Txn(p).add("gold", 1))
        self.assertRaises(catena.Refused, self.client.update_with_id, p, "early", buy)
        for _ in range(2):
            self.assertEqual(self.client.update_with_id(p, catena.NamedId("order", keep=3600), buy).counters, [0])
        self.client.update_with_id(p, "nothing", lambda run: None)
        self.assertEqual(self.client.update_with_id(p, "nothing", lambda run: run.add("gold", 1)).counters, [])

    def test_a_run_reads_what_the_cluster_makes_of_its_changes(self) -> None:
        p, keys, compared = new_partition(), ["a", "a1", "a2", "b", "b1", "b2", "c"], 0
        seed, seen = 0, list[catena.Item]()

        def play(run: catena.Run) -> None:
            dice = random.Random(seed)
            for _ in range(dice.randrange(1, 6)):
                key, other, n = dice.choice(keys), dice.choice(keys), dice.randrange(10)
                match n:
                    case 0:
                        run.put(key, other)
                    case 1 | 2 | 3:
                        run.set_counter(key, n)
                    case 4:
                        run.add(key, 5).spend(key, 2).credit(key, 1)
                    case 5:
                        run.delete(key)
                    case 6:
                        run.delete_prefix(key)
                    case 7:
                        run.delete(other).move(key, other)
                    case _:
                        run.scan(Scan(start=key, end=other))
            seen[:] = run.scan(scan) + run.get_many(keys)

        for seed in range(80):
            scan = Scan(start=keys[seed % 3], limit=seed % 4, reverse=seed % 5 < 2)
            with suppress(catena.Refused):
                self.client.update(p, play)
                stored = self.client.read(p, scan=[scan], get=keys)
                want = stored.pages[0].items + stored.items
                self.assertEqual([(i.key, i.content) for i in seen], [(i.key, i.content) for i in want], seed)
                compared += 1
        self.assertGreater(compared, 40)

    def test_the_feed(self) -> None:
        p = new_partition()
        self.client.commit(Txn(p).add("gold", 5).put(b"\xff", "sword"))
        feed, copied = self.client.changes("snapshot", Feed(partition=p)), dict[bytes, object]()
        for batch in feed:
            copied |= {change.key_bytes: change.content for txn in batch.transactions for change in txn.changes}
            if batch.caught_up:
                break
        self.assertEqual(copied, {b"gold": 5, b"\xff": b"sword"})
        self.assertEqual(next(feed).transactions, [])
        trade = Txn(p).spend("gold", 2).move(b"\xff", "sword")
        version = self.client.commit(trade).version
        # After it has caught up, a feed gives no empty batch while anything is new.
        for batches in (feed, (b for b in self.client.changes(batch.cursor) if b.transactions)):
            [txn] = next(batches).transactions
            self.assertEqual((txn.partition, txn.id, txn.version), (p, trade.id, version))
            changes = {change.key_bytes: (change.content, change.added, change.moved_from) for change in txn.changes}
            self.assertEqual(changes, {b"gold": (3, -2, None), b"\xff": (None, None, None), b"sword": (b"sword", None, b"\xff")})
        with self.assertRaisesRegex(catena.Invalid, "cursor"):
            next(self.client.changes(catena.Cursor("nonsense")))

    @in_loop
    async def test_a_feed_from_now_has_what_commits_before_its_first_step(self) -> None:
        p = new_partition()
        async with catena.AsyncClient(self.address, timeout=LONG) as client:
            await client.get(p, "gold")
            blocking, feed = self.client.changes("now", Feed(partition=p)), client.changes("now", Feed(partition=p))
            version = (await client.commit(Txn(p).add("gold", 1))).version
            for batch in (next(blocking), await anext(feed)):
                self.assertEqual([txn.version for txn in batch.transactions], [version])
            await feed.aclose()


class Tls(unittest.TestCase):
    def test_a_certificate_reaches_only_its_partitions_and_only_its_cluster(self) -> None:
        address, folder = self.enterContext(cluster(*ALONE, "--tls"))
        certs = folder / "certs"
        command("certs", "issue", "game", "--role", "writer", "--partitions", "game/", "--dir", certs)
        command("certs", "ca", "--dir", folder / "foreign")
        own = catena.Tls(certs / "ca.crt", certs / "game.crt", certs / "game.key")
        with catena.Client(address, tls=own, timeout=LONG, patience=100) as client:
            self.assertEqual(client.commit(Txn("game/1").add("gold", 1)).counters, [1])
            with self.assertRaisesRegex(catena.Invalid, "needs a certificate"):
                client.commit(Txn("other/1").add("gold", 1))
            with self.assertRaisesRegex(catena.Invalid, "keeps no change feed"):
                client.changes("now", Feed(partition="game/1"))
            with self.assertRaisesRegex(catena.Unknown, "needs a certificate"):
                client.resolve("other/1", "order")
        foreign = catena.Tls(folder / "foreign/ca.crt", own.cert_file, own.key_file)
        for tls, why in ((None, "HTTPS server"), (foreign, "certificate verify failed")):
            with catena.Client(address, tls=tls, timeout=0.2) as client:
                # On a slow machine the time runs out before the client knows why.
                for _ in range(5 * LONG):
                    with self.assertRaises(catena.Retryable) as raised:
                        client.commit(Txn("game/1").add("gold", 1))
                    if why in str(raised.exception):
                        break
                self.assertIn(why, str(raised.exception))
