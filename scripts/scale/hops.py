"""Times a few bytes over bare TCP along a write's five hops: load, head, middle, tail, head, load."""
import contextlib
import random
import socket
import struct
import threading
import time
from collections.abc import Callable
from typing import TextIO

from plan import Plan

PATHS = 4
PAUSE = 0.02
STAMP = struct.Struct("d")


def beside(work: Callable[..., None], *args: object) -> None:
    def run() -> None:
        with contextlib.suppress(OSError):  # a path through a machine that has failed just ends
            work(*args)

    threading.Thread(target=run, daemon=True).start()


def open_path(plan: Plan, route: list[int]) -> socket.socket:
    link = socket.create_connection((plan.host(route[0]), plan.hops_port))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):  # as Catena's streams do
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    link.sendall(" ".join(map(str, route[1:])).encode() + b"\n")
    return link


def relay(plan: Plan, link: socket.socket, log: TextIO) -> None:
    with link, link.makefile("rb") as stream:
        route = [int(machine) for machine in stream.readline().split()]
        onward = open_path(plan, route) if route else None
        while len(stamp := stream.read(STAMP.size)) == STAMP.size:
            if onward:
                onward.sendall(stamp)
            else:
                (sent,) = STAMP.unpack(stamp)
                log.write(f"{sent:.2f} {1000 * (time.time() - sent):.2f}\n")


def serve(plan: Plan, me: int, log: TextIO) -> None:
    """Passes probes on, and logs when each that ends here was sent, and how many milliseconds it took."""
    with socket.create_server((plan.listen(me), plan.hops_port)) as port:
        while True:
            beside(relay, plan, port.accept()[0], log)


def dial(plan: Plan) -> float:
    """Returns the milliseconds that a new connection to some storage machine takes, as a stand-in's would."""
    began = time.time()
    socket.create_connection((plan.host(random.choice(plan.having("storage"))), plan.hops_port), timeout=10).close()
    return 1000 * (time.time() - began)


def probe(plan: Plan, me: int) -> None:
    """Sends probes along one path through three racks, without waiting for their return."""
    racks: dict[int, list[int]] = {}
    for machine in plan.having("storage"):
        racks.setdefault(plan.rack(machine), []).append(machine)
    head, middle, tail = (random.choice(rack) for rack in random.sample(list(racks.values()), 3))
    with open_path(plan, [head, middle, tail, head, me]) as link:
        while True:
            link.sendall(STAMP.pack(time.time()))
            time.sleep(random.uniform(0, 2 * PAUSE))
