#!/usr/bin/env python3
"""Times failovers among hundreds of nodes on one machine, with TLS and a light load from many clients.

  scripts/large-failover.py NODES

It freezes 3% of the nodes, then a rack of four, and then that rack with the membership leader, and prints the longest
wait of each. 800 nodes need 32 cores and 100 GB of memory. Settings: CATENA (catena), FOLDER (/dev/shm), PORT (7400),
CLIENTS (32), RATE (4000), and the cores of each part: NODE_CORES (0-21), LOAD_CORES (22-25) and MEMBER_CORES (26-31).
"""
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SETTINGS = {
    "CATENA": "catena", "FOLDER": "/dev/shm", "PORT": "7400", "CLIENTS": "32", "RATE": "4000",
    "NODE_CORES": "0-21", "LOAD_CORES": "22-25", "MEMBER_CORES": "26-31",
} | os.environ
RACKS, MEMBERS = 4, 3
# A leader's time-outs are at their usual values after SETTLE seconds.
SETTLE, FROZEN_FOR = 20, 8


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder, self.certs = folder, folder / "certs"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.members = [f"127.0.0.1:{int(SETTINGS['PORT']) + i}" for i in range(MEMBERS)]
        for command in ["ca"], ["issue", "node", "--role", "node", "--hosts", "127.0.0.1"], ["issue", "admin", "--role", "admin"]:
            subprocess.run([SETTINGS["CATENA"], "certs", *command, "--dir", self.certs], check=True, capture_output=True)

    def environment(self, role: str) -> dict[str, str]:
        files = {"CA": "ca.crt", "CERT": f"{role}.crt", "KEY": f"{role}.key"}
        return os.environ | {f"CATENA_TLS_{name}": str(self.certs / file) for name, file in files.items()}

    def start(self, name: str, cores: str, role: str, *words: object) -> None:
        with (self.folder / f"{name}.log").open("w") as log:
            command = ["taskset", "-c", SETTINGS[cores], SETTINGS["CATENA"], *map(str, words)]
            self.processes[name] = subprocess.Popen(command, env=self.environment(role), stdout=log, stderr=log)

    def found(self, nodes: int) -> list[str]:
        """Returns the nodes' addresses."""
        peers = ",".join(self.members)
        for address in self.members:
            self.start(address, "MEMBER_CORES", "node", "membership", "--dir", self.folder / address, "--listen", address,
                       "--peers", peers, "--nodes", nodes, "--shards", 2 * nodes)
        addresses = [f"127.0.0.1:{int(SETTINGS['PORT']) + MEMBERS + i}" for i in range(nodes)]
        for i, address in enumerate(addresses):
            self.start(address, "NODE_CORES", "node", "node", "--name", f"n{i}", "--host", f"h{i}", "--rack", f"r{i % RACKS}",
                       "--dir", self.folder / address, "--listen", address, "--membership", peers, "--memory", "256MiB", "--cores", 1)
        return addresses

    def ask(self, *words: str, address: str = "") -> tuple[str, float]:
        """Returns a command's output, and how long it took."""
        began, command = time.monotonic(), [SETTINGS["CATENA"], *words, "--cluster", address or ",".join(self.members)]
        output = subprocess.run(command, env=self.environment("admin"), check=True, capture_output=True, text=True).stdout
        return output, time.monotonic() - began

    def leader(self) -> str:
        return str(next(m["address"] for m in json.loads(self.ask("status", "--json")[0])["membership"] if m["leader"]))

    def progress(self) -> list[tuple[int, int]]:
        """Returns the errors so far and the longest wait, for each line that the load has printed."""
        lines = re.findall(r"(\d+) errors +longest wait (\d+) ms", (self.folder / "load.log").read_text())
        return [(int(errors), int(wait)) for errors, wait in lines]

    def report(self, event: str, since: int) -> None:
        lines = self.progress()[since:]
        print(f"{event}: longest wait {max(wait for _, wait in lines)} ms, {lines[-1][0]} errors so far", flush=True)

    def freeze(self, event: str, addresses: list[str]) -> None:
        since = len(self.progress())
        for address in addresses:
            self.processes[address].send_signal(signal.SIGSTOP)
        time.sleep(FROZEN_FOR)
        self.report(event, since)
        since = len(self.progress())
        for address in addresses:
            self.processes[address].send_signal(signal.SIGCONT)
        if addresses:
            self.report(f"  whole {self.ask('wait', '--for', '1m')[1]:.1f} s after their return", since)

    def stop(self) -> None:
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()


def play(cluster: Cluster, nodes: int) -> None:
    addresses = cluster.found(nodes)
    cluster.ask("wait", "--for", "2m")
    cluster.start("load", "LOAD_CORES", "admin", "bench", "trade", "--cluster", addresses[1], "--realms", 6 * nodes, "--players", 10,
                  "--rate", SETTINGS["RATE"], "--clients", SETTINGS["CLIENTS"], "--duration", "10m", "--skip-cost")
    time.sleep(SETTLE)
    rack = addresses[::RACKS]
    cluster.freeze("calm", [])
    cluster.freeze("3%", rack[:max(nodes * 3 // 100, 1)])
    cluster.freeze("a rack", rack)
    cluster.freeze("a rack and the leader", [*rack, cluster.leader()])
    since = len(cluster.progress())
    times = [f"{command} {cluster.ask(command, address=addresses[1])[1]:.1f} s" for command in ("status", "partitions")]
    time.sleep(3)
    cluster.report(", ".join(times), since)


def main() -> None:
    if len(sys.argv) != 2 or not sys.argv[1].isdecimal() or int(sys.argv[1]) < 3 * RACKS:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory(dir=SETTINGS["FOLDER"]) as folder:
        cluster = Cluster(Path(folder))
        try:
            play(cluster, int(sys.argv[1]))
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
