"""Reads what this Linux machine has done so far. Every figure but the gauges is a running total, and times are in seconds."""
import contextlib
import os
import time
from collections import Counter
from pathlib import Path

GAUGES = ("time", "work_us", "resident_mib")
TICK = os.sysconf("SC_CLK_TCK")
PROC = Path("/proc")


def work_us() -> float:
    """Times the same small piece of work on every machine. The best of three leaves interruptions out."""
    def once() -> float:
        began = time.perf_counter()
        sum(n * n for n in range(4000))
        return time.perf_counter() - began

    return 1e6 * min(once() for _ in range(3))


def of_machine(link: str) -> dict[str, float]:
    user, nice, system, idle, on_disk, hard, soft, stolen = (int(ticks) / TICK for ticks in (PROC / "stat").read_text().split()[1:9])
    figures = {"busy": user + nice + system + hard + soft, "idle": idle + on_disk, "stolen": stolen}
    links = [line.replace(":", " ").split() for line in (PROC / "net/dev").read_text().splitlines()[2:]]
    counts = next(counts for counts in links if counts[0] == link)
    figures |= {"bytes_in": int(counts[1]), "bytes_out": int(counts[9]), "packets_in": int(counts[2]), "packets_out": int(counts[10])}
    names, values = (line.split()[1:] for line in (PROC / "net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    tcp = dict(zip(names, map(int, values), strict=True))
    disks = [line.split() for line in (PROC / "diskstats").read_text().splitlines()]
    disk = max(disks, key=lambda columns: int(columns[9]))
    return figures | {"resent": tcp["RetransSegs"], "disk_bytes": 512 * int(disk[9]), "disk_busy": int(disk[12]) / 1000}


def of_processes(pids: list[int]) -> dict[str, float]:
    """Sums the CPU time of the processes, and the time that their threads were ready to run but had no core."""
    figures = dict.fromkeys(("user", "system", "queued", "resident_mib"), 0.0)
    for pid in pids:
        with contextlib.suppress(OSError):  # it may have ended
            stat = (PROC / f"{pid}/stat").read_text().rpartition(")")[2].split()
            figures["user"] += int(stat[11]) / TICK
            figures["system"] += int(stat[12]) / TICK
            figures["resident_mib"] += int(stat[21]) * os.sysconf("SC_PAGE_SIZE") / 2**20
            figures["queued"] += sum(int(path.read_text().split()[1]) for path in PROC.glob(f"{pid}/task/*/schedstat")) / 1e9
    return figures


def take(pids: list[int], link: str) -> dict[str, float]:
    figures = {"time": time.time()} | of_machine(link) | of_processes(pids) | {"work_us": work_us()}
    return {name: round(value, 2) for name, value in figures.items()}


def cpu_by_program() -> dict[str, float]:
    """Shows what else uses the machine, such as a network's tunnels."""
    used: Counter[str] = Counter()
    for path in PROC.glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
            used[name.partition("/")[0]] += sum(map(int, rest.split()[11:13]))
    return {name: ticks / TICK for name, ticks in used.most_common(6)}
