#!/usr/bin/env python3
"""Prints the JSON of `catena bench` for measure.sh.

  summarize.py full RESULT              a few lines for each step
  summarize.py scores SYNCS RESULT...   one line for each step of Kestrel's shape, given the output of sync-probe.py
"""
import json
import sys
from datetime import datetime


def steps(result):
    return result.get("earlier_steps", []) + [result]


def print_full(result):
    names = {"rate": "applied_per_s", "p50": "p50_ms", "p99": "p99_ms", "worst10s": "worst_window_p99_ms", "max": "max_ms", "errors": "errors",
             "cpu_us": "server_cpu_us_per_trade", "cores": "server_cores", "load_cores": "client_cores", "disk": "disk_bytes_per_trade",
             "writes": "peer_writes_per_trade", "stolen": "server_cpu_stolen", "audit": "audit"}
    for step in steps(result):
        print(" ", *(f"{name}={round(step[key], 2) if isinstance(step[key], float) else step[key]}" for name, key in names.items() if key in step))
        for name, call in step["calls"].items() if len(step["calls"]) > 1 else []:
            print(f"    {name}: rate={call['applied_per_s']:.0f} p50={call['p50_ms']:.2f} p99={call['p99_ms']:.2f} worst10s={call['worst_window_p99_ms']:.2f}")
        if storage := step.get("storage"):
            figures = storage.pop("disk", {}) | storage
            print("   ", *(f"{key[:-5]}mb={value / 1e6:.0f}" if key.endswith("_bytes") else f"{key}={value}" for key, value in figures.items()))
        if work := step.get("work"):
            times = (f"{kind}_{name}={ms:.2f}" for kind in ("write", "sync") for name, ms in work["log_" + kind].items())
            print(f"    log: rounds={work['log_rounds_per_s']}", *times)
    for step in result.get("search", {}).get("steps", [])[1:]:
        print(f"    tried {step['offered_per_s']:.0f}/s for {step['duration_s']:.0f} s: p99={step['p99_ms']:.2f},", step.get("miss", "held"))


def score(step, audit, syncs):
    yield f"offered={step['offered_per_s']:.0f} rate={step['applied_per_s']:.0f} p99={step['p99_ms']:.1f} worst10s={step['worst_window_p99_ms']:.1f}"
    if "wave_p99_ms" in step:
        yield f"in_waves={step['wave_p99_ms']:.1f} calm={step.get('calm_p99_ms', 0):.1f}"
    yield f"failed={step['errors']} cpu_us={step['server_cpu_us_per_trade']:.1f} bytes={step['disk_bytes_per_trade']:.0f}"
    if work := step.get("work"):
        yield "(" + " ".join(f"{kind}={size}" for kind, size in work["bytes_per_trade"].items() if size) + ")"
    if disk := step["storage"].get("disk"):
        if "saves_overwritten_before_flush" in disk:
            yield f"dead_saves={disk['saves_overwritten_before_flush']:.1%}"
        yield f"use/live={disk['use_per_live_byte']:.2f} debt_growth_mb={disk['compaction_debt_growth_bytes'] / 1e6:.0f}"
    began = datetime.fromisoformat(step["measurement"]["began"]).timestamp()
    if waits := sorted(wait for at, wait in syncs if began <= at < began + step["duration_s"]):
        yield f"sync_p99={waits[len(waits) * 99 // 100]:.1f} sync_max={waits[-1]:.0f}"
    if "server_cpu_stolen" in step:
        yield f"stolen={max(step['server_cpu_stolen'], step['client_cpu_stolen']):.1%}"
    yield f"load_cores={step['client_cores']:.1f} audit={audit}"
    if "verdict" in step:
        yield f"[{step['verdict']}]"


def read_json(path):
    with open(path) as file:
        return json.load(file)


if sys.argv[1] == "full":
    print_full(read_json(sys.argv[2]))
else:
    with open(sys.argv[2]) as file:
        # The probe may be in the middle of its last line.
        syncs = [tuple(map(float, line.split())) for line in file if line.endswith("\n")]
    for result in map(read_json, sys.argv[3:]):
        for step in steps(result):
            if "storage" in step:
                print(*score(step, result["audit"], syncs))
