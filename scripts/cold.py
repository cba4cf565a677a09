#!/usr/bin/env python3
"""Scores Kestrel's shape on data about 30 times the memory, page cache included.

  scripts/cold.py FOLDER [FLAGS OF BENCH]

It needs Linux, root, 6 quiet cores and twice the data in free space. Each node runs in a memory cgroup of its own.
With plenty of memory it loads the players, and plays quickly until dead saves are being collected. It then restarts the
nodes with little memory, lets them settle for one step, and runs each rate in turn. The audit has plenty of memory again.
It prints a line for each rate and the score, which is the highest rate that holds, and removes the cgroups and the data.

Settings, with their defaults:
  CATENA (catena), LOADER (the same)   the binaries of the servers and of the load
  CASE (plain)       plain, uneven (a few realms are far busier), keys (each trade creates a key and deletes one) or named (IDs)
  RATES (10000,15000,20000,30000,40000,50000), TIME (35s, of a step)
  REALMS (3000, which is 22 GB), ONLINE (0.05), NODES (1), SHARDS (5)
  LIMIT_MIB (768, for each node), MEMORY_MIB (half of that, its --memory)
  ROOMY_MIB (10240)  all nodes' limit for the load and the audit, or 0 for no restarts
  NODE_CORES (0-3), LOAD_CORES (4-5), PORT (7400)
  KEEP               if set, the data stays for another run
  JSON               a file for the full result
"""
import http.client
import json
import mmap
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from datetime import datetime
from pathlib import Path
from typing import Any

SETTINGS = {
    "CATENA": "catena", "CASE": "plain", "RATES": "10000,15000,20000,30000,40000,50000", "TIME": "35s",
    "REALMS": "3000", "ONLINE": "0.05", "NODES": "1", "SHARDS": "5", "LIMIT_MIB": "768", "ROOMY_MIB": "10240",
    "NODE_CORES": "0-3", "LOAD_CORES": "4-5", "PORT": "7400",
} | os.environ
CASES = {"plain": "--realm-skew 0", "uneven": "--realm-skew 0.8", "keys": "--realm-skew 0 --item-keys", "named": "--realm-skew 0 --named-ids"}
# The first leaves dead saves, and the second follows the restart.
UNSCORED_RATES = ["50000", "5000"]
REALM_BYTES = 7.5e6
CGROUPS = Path("/sys/fs/cgroup")
CGROUPS_V1 = (CGROUPS / "memory").is_dir()

Step = dict[str, Any]


class Cluster:
    """The servers, and what is seen of them from outside. Leaving the stack ends them."""

    def __init__(self, folder: Path, stack: ExitStack) -> None:
        self.folder, self.stack, self.done = folder, stack, threading.Event()
        self.port, count = int(SETTINGS["PORT"]), int(SETTINGS["NODES"])
        self.membership = f"127.0.0.1:{self.port + 50}"
        self.nodes: list[subprocess.Popen[bytes]] = []
        self.samples: list[Counter[str]] = []
        self.syncs: list[tuple[float, float]] = []
        self.groups = [CGROUPS / ("memory" if CGROUPS_V1 else "") / f"catena-cold-{os.getpid()}-{i}" for i in range(count)]
        for group in self.groups:
            group.mkdir()
            stack.callback(group.rmdir)
            if CGROUPS_V1:
                stack.callback((group / "memory.force_empty").write_text, "0")
        self.start(SETTINGS["LOAD_CORES"], "member", "membership", "--dir", folder / "member", "--listen", self.membership,
                   "--peers", self.membership, "--shards", SETTINGS["SHARDS"], "--replicas", count, "--min-copies", min(count, 2), "--nodes", count)

    def start(self, cores: str, name: str, *args: object, group: Path | None = None) -> subprocess.Popen[bytes]:
        enter = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', str(group / "cgroup.procs")] if group else []
        with (self.folder / f"{name}.log").open("a") as log:
            return self.own(subprocess.Popen([*enter, "taskset", "-c", cores, SETTINGS["CATENA"], *map(str, args)], stdout=log, stderr=log))

    def own(self, child: subprocess.Popen[bytes]) -> subprocess.Popen[bytes]:
        self.stack.callback(child.wait)
        self.stack.callback(child.kill)
        return child

    def restart(self, limit_mib: int, memory_mib: int) -> None:
        for node in self.nodes:
            node.terminate()
        while self.nodes:
            self.nodes.pop().wait()
        for i, group in enumerate(self.groups):
            (group / ("memory.limit_in_bytes" if CGROUPS_V1 else "memory.max")).write_text(str(limit_mib << 20))
            self.nodes.append(self.start(
                SETTINGS["NODE_CORES"], f"node{i}", "node", "--name", f"n{i}", "--host", f"h{i}", "--rack", f"r{i}", "--dir", self.folder / f"node{i}",
                "--listen", f"127.0.0.1:{self.port + i}", "--membership", self.membership, "--memory", f"{memory_mib}MiB", group=group,
            ))

    def restart_at(self, signs: list[tuple[str, tuple[int, int]]]) -> None:
        """Restarts the nodes with other sizes whenever the load prints the next sign."""
        for sign, sizes in signs:
            while sign not in (self.folder / "bench.log").read_text():
                if self.done.wait(0.05):
                    return
            self.restart(*sizes)

    def sample(self) -> Counter[str]:
        found: Counter[str] = Counter(at_ms=int(time.time() * 1000))
        device = self.folder.stat().st_dev
        with suppress(FileNotFoundError):
            found["device_reads"] = int(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[0])
        for i, node in enumerate(self.nodes):
            stat = Path(f"/proc/{node.pid}/stat").read_text().split()
            found.update(user=int(stat[13]), system=int(stat[14]), resident=int(stat[23]) * mmap.PAGESIZE)
            with urllib.request.urlopen(f"http://127.0.0.1:{self.port + i}/metrics", timeout=5) as reply:
                counts = re.findall(r"^catena_((?:disk|compaction)_\S+) (\S+)$", reply.read().decode(), re.MULTILINE)
            counts += re.findall(r"(\w+): (\d+)", Path(f"/proc/{node.pid}/io").read_text())
            found.update({name: int(float(value)) for name, value in counts})
        return found

    def watch(self) -> None:
        while not self.done.wait(2):
            with suppress(OSError, http.client.HTTPException):
                self.samples.append(self.sample())

    def probe(self) -> None:
        """Times bare syncs beside the nodes, which tells a slow disk from a slow node."""
        file, block = os.open(self.folder / "probe", os.O_WRONLY | os.O_CREAT | os.O_DIRECT), mmap.mmap(-1, 4096)
        while not self.done.wait(0.01):
            began = time.time()
            os.pwrite(file, block, 0)
            os.fdatasync(file)
            self.syncs.append((began, (time.time() - began) * 1000))

    def describe(self, step: Step) -> Iterator[str]:
        """Waits are in ms, and costs are for one trade. The device's reads are those of the whole disk."""
        began = datetime.fromisoformat(step["measurement"]["began"]).timestamp()
        ended, rate = began + step["duration_s"], step["applied_per_s"]
        samples = [s for s in self.samples if began <= s["at_ms"] / 1000 <= ended]
        syncs = sorted(wait for at, wait in self.syncs if began <= at <= ended) or [0]
        yield f"{step['measurement']['rate']:.0f}: did {rate:.0f} p50={step['p50_ms']:.1f} p99:"
        yield from (f"{kind}={call['p99_ms']:.1f}" for kind, call in step["calls"].items())
        yield f"sync={syncs[len(syncs) * 99 // 100]:.1f} failed={step['errors']} stolen={step.get('server_cpu_stolen', 0):.0%}"
        if len(samples) > 1:
            first, last = samples[0], samples[-1]
            trades = (last["at_ms"] - first["at_ms"]) / 1000 * max(rate, 1)
            each = {name: (last[name] - first[name]) / trades for name in last}
            yield f"| cpu_us={(each['user'] + each['system']) * 1e6 / os.sysconf('SC_CLK_TCK'):.0f} reads={each['disk_reads_total']:.2f}"
            yield f"device_reads={each.get('device_reads', 0):.2f} read_kb={each['read_bytes'] / 1e3:.1f} written_kb={step['disk_bytes_per_trade'] / 1e3:.1f}"
            yield "(" + " ".join(f"{name.split(chr(34))[1]}={n / 1e3:.1f}" for name, n in each.items() if name.startswith("disk_work") and n >= 50) + ")"
            yield f"| space={step.get('storage', {}).get('disk', {}).get('use_per_live_byte')}"
            yield f"debt_mb={first['compaction_debt_bytes'] / 1e6:.0f}..{last['compaction_debt_bytes'] / 1e6:.0f} rss_mb={last['resident'] / 1e6:.0f}"
        yield "| " + step.get("verdict", "")


def measure(cluster: Cluster, flags: list[str]) -> tuple[Step, list[Step]]:
    """Returns the result of `catena bench`, and its steps that count."""
    limit, roomy = int(SETTINGS["LIMIT_MIB"]), int(SETTINGS["ROOMY_MIB"]) // len(cluster.groups)
    little, plenty = (limit, int(SETTINGS.get("MEMORY_MIB", limit // 2))), (roomy, roomy // 2)
    unscored = UNSCORED_RATES if roomy else []
    cluster.restart(*(plenty if roomy else little))
    environment = SETTINGS | {"CATENA_CLUSTER": f"127.0.0.1:{cluster.port}", "GOGC": "400"}
    for _ in range(60):
        if subprocess.run([SETTINGS["CATENA"], "put", "probe", "k", "v"], env=environment, capture_output=True, check=False).returncode == 0:
            break
        time.sleep(0.3)
    command = f"""bench kestrel --dataset k --realms {SETTINGS["REALMS"]} {CASES[SETTINGS["CASE"]]} --lasting-saves --online {SETTINGS["ONLINE"]}
        --trades-per-save 12 --trades-per-login 72 --warm-up 3s --duration {SETTINGS["TIME"]} --steps {",".join([*unscored, SETTINGS["RATES"]])} --json"""
    loader = ["taskset", "-c", SETTINGS["LOAD_CORES"], SETTINGS.get("LOADER", SETTINGS["CATENA"])]
    with (cluster.folder / "bench.log").open("w") as log:
        bench = cluster.own(subprocess.Popen([*loader, *command.split(), *flags], env=environment, stdout=subprocess.PIPE, stderr=log))
    signs = [("step 2 of", little), ("auditing", plenty)] if roomy else []
    threads = [threading.Thread(target=work) for work in (cluster.watch, cluster.probe, lambda: cluster.restart_at(signs))]
    for thread in threads:
        thread.start()
    try:
        output = bench.communicate()[0]
    finally:
        cluster.done.set()
        for thread in threads:
            thread.join()
    if not output:
        sys.exit("the benchmark gave no result:\n" + (cluster.folder / "bench.log").read_text()[-1000:])
    result = json.loads(output)
    return result, [*result.get("earlier_steps", []), result][len(unscored):]


def main() -> None:
    if len(sys.argv) < 2 or sys.argv[1].startswith("-") or SETTINGS["CASE"] not in CASES:
        sys.exit(__doc__)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    folder, needed = Path(sys.argv[1], "cold"), 2 * REALM_BYTES * int(SETTINGS["REALMS"]) * int(SETTINGS["NODES"])
    if not folder.exists() and shutil.disk_usage(folder.parent).free < needed:
        sys.exit(f"it needs {needed / 1e9:.0f} GB of free space")
    with ExitStack() as stack:
        # Only a folder that this run has made is removed.
        if not folder.exists() and not SETTINGS.get("KEEP"):
            stack.callback(shutil.rmtree, folder)
        folder.mkdir(exist_ok=True)
        cluster = Cluster(folder, stack)
        result, steps = measure(cluster, sys.argv[2:])
    if "JSON" in SETTINGS:
        Path(SETTINGS["JSON"]).write_text(json.dumps(result | {"samples": cluster.samples}))
    for step in steps:
        print(*cluster.describe(step))
    held = [step["measurement"]["rate"] for step in steps if step.get("verdict") == "holds" and result["audit"] == "ok"]
    print(f"score={max(held, default=0):.0f} audit={result['audit']}")
    sys.exit(result["audit"] != "ok")


if __name__ == "__main__":
    main()
