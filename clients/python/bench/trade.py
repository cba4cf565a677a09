"""Measures the trades a second of one process, and audits them.

python trade.py ADDRESSES [CALLERS [SECONDS]]
"""

import asyncio
import random
import sys
import time
import uuid
from collections import Counter

import catena

REALMS, PLAYERS, PURSE = 16, 1000, 10**9


async def main(addresses: str, callers: int = 1024, seconds: int = 10) -> None:
    realms = [f"bench-{uuid.uuid4()}" for _ in range(REALMS)]
    gained: Counter[tuple[str, str]] = Counter()
    async with catena.AsyncClient(addresses, timeout=60) as client:
        for realm in realms:
            opening = catena.Txn(realm)
            for player in range(PLAYERS):
                opening.set_counter(f"gold/{player}", PURSE)
            await client.commit(opening)

        async def trade() -> int:
            done = 0
            while time.monotonic() < began + seconds:
                # A few players are far busier than the rest.
                buyer, seller = (f"gold/{int(PLAYERS * random.random() ** 3)}" for _ in range(2))
                realm = random.choice(realms)
                await client.commit(catena.Txn(realm).spend(buyer, 5).add(seller, 5).put("last", buyer))
                gained[realm, buyer] -= 5
                gained[realm, seller] += 5
                done += 1
            return done

        began, cpu = time.monotonic(), time.process_time()
        trades = sum(await asyncio.gather(*(trade() for _ in range(callers))))
        print(
            f"{trades / (time.monotonic() - began):.0f} trades/s, {(time.process_time() - cpu) / trades * 1e6:.0f} µs of CPU each"
        )
        for realm in realms:
            purses = await client.scan(realm, catena.Scan("gold/"))
            if len(purses) != PLAYERS or any(purse.counter != PURSE + gained[realm, purse.key] for purse in purses):
                sys.exit(f"the audit of {realm} has failed")
        print("every balance is right")


asyncio.run(main(sys.argv[1], *map(int, sys.argv[2:])))
