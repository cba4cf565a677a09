"""Trades go on while nodes are killed and answers are lost, and each counts exactly as it was reported."""

import asyncio
import json
import os
import random
import signal
import subprocess
import unittest
from collections import Counter
from contextlib import AsyncExitStack, suppress
from typing import Any

from rig import LONG, Front, cluster, command, in_loop, keep_feed, until

import catena

REALMS, PLAYERS, PURSE = [f"realm-{i}" for i in range(6)], 5, 100


async def nodes_once_chains_have(count: int, addresses: list[str]) -> Any:
    """Waits until each chain has so many members, and takes writes."""
    while True:
        with suppress(subprocess.CalledProcessError):
            status = json.loads(await asyncio.to_thread(command, "status", "--json", "--cluster", ",".join(addresses)))
            if status["ready"] and all(len(shard["members"]) == count for shard in status["shards"]):
                return status["nodes"]
        await asyncio.sleep(0.2)


def node_of(client: catena.AsyncClient) -> str:
    link = client._dispatcher._link
    return link.contact.target.address if link else ""


class Market:
    def __init__(self) -> None:
        self.open = True
        self.gained: Counter[tuple[str, str]] = Counter()
        self.applied: list[catena.RequestId] = []
        self.replays = 0

    async def trade(self, client: catena.AsyncClient, seed: int) -> None:
        dice = random.Random(seed)
        while self.open:
            buyer, seller = ((dice.choice(REALMS), f"gold/{dice.randrange(PLAYERS)}") for _ in range(2))
            price = dice.randrange(1, 40)
            with suppress(catena.Refused, catena.Retryable):
                result = await self._pay(client, dice, buyer, seller, price)
                self.gained[buyer] -= price
                self.gained[seller] += price
                self.applied.append(result.id)
                self.replays += result.replay
            await asyncio.sleep(0.01)

    async def _pay(
        self, client: catena.AsyncClient, dice: random.Random, buyer: tuple[str, str], seller: tuple[str, str], price: int
    ) -> catena.Result:
        def pay(ops: catena.Operations) -> None:
            ops.spend(buyer[1], price).add("trades", 1).in_partition(seller[0]).credit(seller[1], price)

        async def look_and_pay(run: catena.AsyncRun) -> None:
            await run.get("prices")
            pay(run)

        pay(txn := catena.Txn(buyer[0]))
        if dice.random() < 0.5:
            txn.with_id(f"order-{dice.getrandbits(64)}")
        # Some calls are in such a hurry that they end in doubt.
        timeout = dice.choice([0.02, LONG])
        call = client.commit(txn, timeout=timeout)
        if is_update := dice.random() < 0.2:
            call.close()
            call = client.update(buyer[0], look_and_pay, timeout=timeout)
        while True:
            try:
                return await call
            except catena.Unknown as doubt:
                assert doubt.id
                call = client.resolve(buyer[0], doubt.id) if is_update or dice.random() < 0.5 else client.commit(txn)


class Faults(unittest.TestCase):
    @in_loop
    async def test_the_audit_is_right(self) -> None:
        # Each node has every shard, so two can die with no copy to be made.
        address, _ = self.enterContext(cluster("--nodes", "4", "--replicas", "4"))
        keep_feed(address)
        nodes = await nodes_once_chains_have(4, [address])
        addresses = [node["address"] for node in nodes]
        market, fed = Market(), list[catena.RequestId | None]()
        async with AsyncExitStack() as stack:
            front = await stack.enter_async_context(Front(addresses).serving())
            # One client is given only the node that dies first, and then loses the one that it uses. The other has the proxy.
            direct, proxied = [
                await stack.enter_async_context(catena.AsyncClient(one, timeout=LONG)) for one in (addresses[0], front.address)
            ]
            for realm in REALMS:
                opening = catena.Txn(realm)
                for player in range(PLAYERS):
                    opening.set_counter(f"gold/{player}", PURSE)
                await direct.commit(opening)
            await until(lambda: direct._directory._learnt)

            async def follow() -> None:
                async for batch in proxied.changes("oldest", catena.Feed(prefix="trades")):
                    fed.extend(txn.id for txn in batch.transactions)
                    if batch.caught_up and not batch.transactions and all_done_before[0]:
                        return
                    all_done_before[0] = all(trader.done() for trader in traders)

            async def let_some_trade() -> None:
                goal = len(market.applied) + 100
                await until(lambda: len(market.applied) > goal)

            async with asyncio.TaskGroup() as group:
                traders = [group.create_task(market.trade((direct, proxied)[seed % 2], seed)) for seed in range(32)]
                all_done_before = [False]
                group.create_task(follow())
                for first in (True, False):
                    await let_some_trade()
                    front.to_lose = 5
                    await until(lambda: not front.to_lose)
                    nodes = await nodes_once_chains_have(len(addresses), addresses)
                    await until(lambda: node_of(direct) in addresses)
                    victim = addresses[0] if first else node_of(direct)
                    os.kill(next(node["pid"] for node in nodes if node["address"] == victim), signal.SIGKILL)
                    addresses.remove(victim)
                    await let_some_trade()
                while not market.replays:
                    front.to_lose = 1
                    await let_some_trade()
                market.open = False

            stored = {(realm, item.key): item.counter for realm in REALMS for item in await direct.scan(realm)}
        self.assertEqual(sum(stored.pop((realm, "trades"), 0) for realm in REALMS), len(market.applied))
        self.assertEqual(len(stored), len(REALMS) * PLAYERS)
        self.assertEqual(stored, {purse: PURSE + market.gained[purse] for purse in stored})
        self.assertEqual(Counter(fed), Counter(market.applied))
