"""Finds out which cluster a client without a pin means, by asking every machine behind its addresses."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from .._errors import CatenaError, WrongCluster, wrong_cluster
from .dialer import Dialer, Target, targets_of
from .tasks import Tasks

# The silent machines have so many seconds after the first answer to name another cluster.
_OBJECTION = 1


class Unreachable(ConnectionError):
    """No node of the client's cluster has answered."""

    def __init__(self, causes: Sequence[BaseException]) -> None:
        self.failures: list[BaseException] = [f for c in causes for f in (c.failures if isinstance(c, Unreachable) else [c])]
        super().__init__("no node answers: " + "; ".join(map(str, self.failures[:3])))
        strangers = [failure for failure in self.failures if isinstance(failure, WrongCluster)]
        # Whether some address belongs to another cluster, and whether all do.
        self.stranger = strangers[0] if strangers else None
        self.hopeless = 0 < len(strangers) == len(self.failures)


class Survey:
    def __init__(self, dialer: Dialer, tasks: Tasks, addresses: list[str]) -> None:
        # Set for good once two machines have named two clusters, however late.
        self.dispute: WrongCluster | None = None
        self._dialer = dialer
        self._tasks = tasks
        self._addresses = addresses
        self._first: tuple[Target, str] | None = None

    async def identify(self) -> str:
        asked: dict[str, list[Target]] = {}
        heard: dict[Target, str] = {}
        failures: list[BaseException] = []
        news = asyncio.Event()

        async def ask(target: Target) -> None:
            try:
                heard[target] = await self._dialer.cluster_of(target)
                self._compare(target, heard[target])
                news.set()
            except (ConnectionError, CatenaError) as error:
                failures.append(error)

        async def ask_all(address: str) -> None:
            asked[address] = await targets_of(address)
            await asyncio.gather(*map(ask, asked[address]))

        async def ask_everyone() -> None:
            endings = await asyncio.gather(*map(ask_all, self._addresses), return_exceptions=True)
            failures.extend(ending for ending in endings if ending)

        everyone = self._tasks.start(ask_everyone())
        everyone.add_done_callback(lambda _: news.set())
        await news.wait()
        if not heard:
            raise Unreachable(failures)
        await asyncio.wait([everyone], timeout=_OBJECTION)
        places: list[str] = []
        for address in self._addresses:
            # A machine with an address in both IPv4 and IPv6 counts once.
            targets = sorted(asked.get(address, []), key=lambda target: target not in heard)
            places += [target.place for target in targets if (":" in target.ip) == (":" in targets[0].ip)] or [address]
        witness, cluster = next(iter(heard.items()))
        await self._confirm(witness, places, {target.place for target in heard})
        return cluster

    def _compare(self, target: Target, cluster: str) -> None:
        other, others_cluster = self._first = self._first or (target, cluster)
        if cluster != others_cluster:
            both = f"{other.place} belongs to {others_cluster}, and {target.place} to {cluster}"
            self.dispute = self.dispute or wrong_cluster(f"{both}; correct the addresses, or set cluster_id")

    async def _confirm(self, witness: Target, places: list[str], own: set[str]) -> None:
        """Most machines must be the cluster's. So a lone survivor is believed, since it knows its peers, and a stranger not."""
        if 2 * sum(place not in own for place in places) < len(places):
            return

        async def note(address: str) -> None:
            own.add(address)
            with suppress(ConnectionError):
                own.update(target.place for target in await targets_of(address))

        await asyncio.gather(*map(note, await self._dialer.nodes_of(witness)))
        unknown = [place for place in places if place not in own]
        if 2 * len(unknown) >= len(places):
            raise ConnectionError(
                f"too few addresses answer to tell which cluster is meant: that of {witness.place} does not list "
                f"{', '.join(unknown)}; correct them, or set cluster_id"
            )
