"""A plan says which machine does what in a run on separate machines, and when. README.md lists its keys."""
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import tomllib

ROLES = ("member", "storage", "load", "check")


def numbers(ranges: str) -> list[int]:
    """Expands "0-2,7" to [0, 1, 2, 7]."""
    pairs = [part.split("-") for part in ranges.split(",")]
    return [n for pair in pairs for n in range(int(pair[0]), int(pair[-1]) + 1)]


@dataclass
class Event:
    at: float
    do: str
    on: str = "check"
    argument: str = ""


@dataclass
class Plan:
    hosts: str
    machines: dict[str, str]
    racks: int
    steps: list[int]
    step_seconds: int
    warm_up: int
    member_flags: str
    node_flags: str
    bench_flags: str
    check_flags: str = ""
    nodes: int = 1
    absent: int = 0
    link: str = "eth0"
    port: int = 7400
    server: str = "catena"
    client: str = "catena"
    faults: str = ""
    feed: str = ""
    load_within: int = 120
    end_within: int = 90
    events: list[Event] = field(default_factory=list)

    @staticmethod
    def read(path: Path, changes: list[str]) -> "Plan":
        keys: dict[str, Any] = tomllib.loads(path.read_text())
        for change in changes:
            keys |= tomllib.loads(change)
        keys["events"] = sorted((Event(**event) for event in keys.get("events", [])), key=lambda event: event.at)
        return Plan(**keys)

    def having(self, role: str) -> list[int]:
        return numbers(self.machines[role])

    def role(self, machine: int) -> str | None:
        return next((role for role in ROLES if machine in self.having(role)), None)

    def rack(self, machine: int) -> int:
        storage = self.having("storage")
        return storage.index(machine) * self.racks // len(storage)

    def host(self, machine: int) -> str:
        return self.hosts.format(machine)

    def listen(self, machine: int) -> str:
        """Machines of a rehearsal share their ports, and each has a loopback address of its own."""
        return self.host(machine) if self.host(machine).startswith("127.") else "0.0.0.0"

    def addresses(self, machines: list[int]) -> str:
        return ",".join(f"{self.host(machine)}:{self.port}" for machine in machines)

    @property
    def hops_port(self) -> int:
        return self.port - 1

    @property
    def seconds(self) -> int:
        return len(self.steps) * self.step_seconds
