#!/usr/bin/env python3
"""Scores Kestrel's shape with a crowd: nine nodes of 2 cores, 1,498 clients, TLS, and a tenth of trades between realms.

  scripts/crowd.py RATE[,RATE...] [FLAGS OF BENCH]

It needs 32 quiet cores and 60 GB of memory. Settings: TIME (10s, of a step), and those of wide.sh, such as CATENA.
internal/cli/bench/README.md says when a rate holds.
"""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

# A loader's collections would hold up all its clients together, so it collects only at its limit.
# Each has one core: of two threads, the kernel often leaves one waiting behind the other while a core idles.
SETTINGS = {
    "NODES": "9", "CLIENTS": "1498", "LOADERS": "14", "REALMS": "630", "AGE": "0", "WARM_UP": "3s", "START_IN": "20",
    "LOAD_GOGC": "off", "GOMEMLIMIT": "2GiB", "UP_FLAGS": "--memory 27GiB", "TIME": "10s",
} | os.environ
LEAST_APPLIED = 0.98
# Each loader has realms of its own. With this, fourteen sets load the shards as unevenly as seven do with the usual 0.8.
REALM_SKEW = "0.92"


def measure(rates: list[int], flags: list[str]) -> dict[str, Any]:
    """Returns the merged result of `catena bench`, whose first step only warms up."""
    steps = ",".join(str(rate // int(SETTINGS["LOADERS"])) for rate in [rates[0], *rates])
    # Each loader would have every node gather its metrics twice a second, for some milliseconds.
    shape = ["--skip-storage", "--cross", "0.1", "--players", "50", "--realm-skew", REALM_SKEW]
    command = [str(Path(__file__).with_name("wide.sh")), SETTINGS["TIME"], "peak", *shape, "--steps", steps, *flags]
    with tempfile.TemporaryDirectory() as keep:
        subprocess.run(command, env=SETTINGS | {"KEEP": keep}, stdout=subprocess.DEVNULL, check=False)
        result = Path(keep, "result0.json")
        if not result.exists():
            sys.exit("the benchmark gave no result")
        merged: dict[str, Any] = json.loads(result.read_text())
        return merged


def misses(rate: int, step: dict[str, Any]) -> list[str]:
    found = [kind for kind, call in step["calls"].items() if call["verdict"] != "holds"]
    if step["errors"]:
        found.append("failed calls")
    if step["applied_per_s"] < LEAST_APPLIED * rate:
        found.append("rate")
    return found


def main() -> None:
    if len(sys.argv) < 2 or not all(rate.isdecimal() for rate in sys.argv[1].split(",")):
        sys.exit(__doc__)
    rates = [int(rate) for rate in sys.argv[1].split(",")]
    result, score = measure(rates, sys.argv[2:]), 0
    for rate, step in zip(rates, [*result["earlier_steps"], result][1:], strict=True):
        missed = misses(rate, step)
        if not missed and result["audit"] == "ok":
            score = max(score, rate)
        print(
            f"{rate}: did {step['applied_per_s']:.0f}", *(f"{kind}={call['p99_ms']:.1f}" for kind, call in step["calls"].items()),
            f"failed={step['errors']} cpu_us={step['server_cpu_us_per_trade']:.0f} load_cores={step['client_cores']:.1f}",
            f"stolen={step.get('server_cpu_stolen', 0):.1%}", "misses " + ", ".join(missed) if missed else "holds",
        )
    print(f"audit={result['audit']} score={score}")
    sys.exit(result["audit"] != "ok")


if __name__ == "__main__":
    main()
