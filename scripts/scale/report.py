#!/usr/bin/env python3
"""Prints the tables of a run from the archives that `machine.py pack` made.

  report.py CATENA ARCHIVE...
"""
import json
import re
import subprocess
import sys
import tarfile
import tempfile
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

import profiles
import sample
from plan import Plan

Figures = dict[str, float]


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)] if ordered else float("nan")


def spread(values: Iterable[float]) -> str:
    kept = list(values)
    return "; ".join(show(quantile(kept, share)) for share in (0.5, 0.9, 1))


def show(value: object) -> str:
    if not isinstance(value, float):
        return str(value)
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def table(title: str, rows: list[dict[str, Any]]) -> None:
    columns = list({name: None for row in rows for name in row})
    print(f"\n## {title}\n")
    for cells in (columns, ["---"] * len(columns), *([show(row.get(name, "")) for name in columns] for row in rows)):
        print("|", " | ".join(cells), "|")


def rates(samples: list[Figures], began: float, ended: float) -> Figures:
    """Gives what each total grew by in a second, and each gauge's median. A total that fell was restarted."""
    inside = [one for one in samples if began - 0.5 <= one["time"] <= ended + 0.9]
    if len(inside) < 2:
        return {}
    seconds = inside[-1]["time"] - inside[0]["time"]
    pairs = list(pairwise(inside))
    grown = {name: sum(max(b[name] - a[name], 0) for a, b in pairs if name in a and name in b) / seconds for name in inside[-1]}
    return grown | {name: quantile((one[name] for one in inside), 0.5) for name in sample.GAUGES if name in inside[0]}


def steps_of(result: dict[str, Any]) -> list[dict[str, Any]]:
    return [*result.get("earlier_steps", []), result]


class Run:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.plan = Plan(**json.loads(next(folder.glob("*/plan.json")).read_text()))
        self.start = float(next(folder.glob("*/start")).read_text())
        machines = [int(path.name) for path in folder.iterdir()]
        self.samples = {machine: self.records(machine, "watch.log") for machine in machines}
        self.metrics = {machine: self.records(machine, "metrics") for machine in machines}
        self.results = [path for path in folder.glob("*/result.json") if path.stat().st_size]
        self.began = self.align_steps()

    def align_steps(self) -> list[list[float]]:
        """Returns when each step began on each load machine, and gives all the first machine's times, since `bench merge` wants no others.

        A step begins late on a machine whose calls of the step before have outlasted the warm-up.
        """
        began: list[list[str]] = [[] for _ in self.plan.steps]
        for path in self.results:
            result = json.loads(path.read_text())
            for times, step in zip(began, steps_of(result), strict=True):
                times.append(step["measurement"]["began"])
                step["measurement"]["began"] = times[0]
            path.write_text(json.dumps(result))
        return [[datetime.fromisoformat(at).timestamp() for at in times] for times in began]

    def lines(self, machine: int, name: str) -> list[str]:
        path = self.folder / str(machine) / name
        return path.read_text(errors="replace").splitlines() if path.exists() else []

    def records(self, machine: int, name: str) -> list[Figures]:
        return [json.loads(line) for line in self.lines(machine, name) if line.startswith("{") and line.endswith("}")]

    def said_at(self, machine: int, words: str) -> float | None:
        return next((float(line.split()[0]) for line in self.lines(machine, "drive.log") if words in line), None)

    def due(self, step: int) -> float:
        return self.start + step * self.plan.step_seconds + self.plan.warm_up

    def measured(self, step: int) -> tuple[float, float]:
        began = quantile(self.began[step] or [self.due(step)], 0.5)
        return began, began + self.plan.step_seconds - self.plan.warm_up

    def used(self, role: str, began: float, ended: float) -> dict[int, Figures]:
        found = {machine: rates(self.samples.get(machine, []), began, ended) for machine in self.plan.having(role)}
        return {machine: figures | rates(self.metrics[machine], began, ended) for machine, figures in found.items() if figures}

    def calls(self, catena: str) -> None:
        merged = subprocess.run([catena, "bench", "merge", "--json", *self.results], stdout=subprocess.PIPE, check=False).stdout
        if not merged:
            return
        report = json.loads(merged)
        probes = [tuple(map(float, line.split())) for machine in self.plan.having("load") for line in self.lines(machine, "hops")]
        rows = []
        for number, step in enumerate(steps_of(report)):
            began, ended = self.measured(number)
            bare = [took for sent, took in probes if began <= sent < ended]
            row = {"step": number + 1, "late, s": round(max(self.began[number]) - self.due(number)), "offered": round(step["offered_per_s"]), "applied": float(step["applied_per_s"]), "failed": step["errors"]}
            row |= {kind: f"{show(float(call['p50_ms']))}; {show(float(call['p99_ms']))}" for kind, call in step["calls"].items()}
            row["longest"] = float(max(call["max_ms"] for call in step["calls"].values()))
            rows.append(row | {"bare hops": f"{show(quantile(bare, 0.5))}; {show(quantile(bare, 0.99))}", "their longest": quantile(bare, 1)})
        table("Calls: p50; p99, in ms", rows)
        print(f"\nThe audit of {len(self.results)} of {len(self.plan.having('load'))} load machines: {report['audit']}")

    def timeline(self) -> None:
        waits: dict[int, list[float]] = defaultdict(list)
        calls: dict[int, float] = defaultdict(float)
        failed: dict[int, int] = defaultdict(int)
        for machine in self.plan.having("load"):
            before = 0
            for line in self.lines(machine, "drive.log"):
                if " step " in line:
                    before = 0
                if found := re.match(r"(\S+) .* (\d+) calls/s +(\d+) errors +longest wait (\d+)", line):
                    second = 2 * round((float(found[1]) - self.start) / 2)
                    calls[second] += float(found[2])
                    failed[second] += int(found[3]) - before
                    waits[second].append(float(found[4]))
                    before = int(found[3])
        title = "longest wait, ms: median load machine; 90%; worst"
        table("Timeline", [{"second": second, "calls/s": calls[second], "failed": failed[second], title: spread(waits[second])} for second in sorted(calls)])

    def phases(self) -> dict[str, tuple[float, float]]:
        """Prints when the load machines ended each phase, and returns each phase up to its 90%."""
        rows, spans = [], {}
        for name, first, last in (("loading", "loading ", "loaded in"), ("connecting", "loaded in", "ready;"), ("audit", "auditing", "audited in")):
            began = min((at for machine in self.plan.having("load") if (at := self.said_at(machine, first))), default=0)
            took = {machine: at - began for machine in self.plan.having("load") if (at := self.said_at(machine, last))}
            if took:
                rows.append({"phase": name, "ended on": len(took), "s: half; 90%; last": spread(took.values()), "the last": sorted(took, key=took.__getitem__)[-3:]})
                spans[name] = began, began + quantile(took.values(), 0.9)
        table("Phases of the load machines", rows)
        return spans

    def machines(self, role: str, spans: dict[str, tuple[float, float]]) -> None:
        rows = []
        for name, span in spans.items():
            used = list(self.used(role, *span).values())
            columns = [column for column in (used[0] if used else {}) if column in self.samples[self.plan.having(role)[0]][-1] and column != "time"]
            row: dict[str, Any] = {column: sum(one.get(column, 0) for one in used) / len(used) for column in columns}
            row |= {f"{column}: half; 90%; most": spread(one[column] for one in used) for column in ("stolen", "queued", "work_us")}
            others = {column for one in used for column in one if column.startswith("cpu of ") and column != "cpu of catena"}
            row |= {column: mean for column in sorted(others) if (mean := sum(one.get(column, 0) for one in used) / len(used)) > 0.02}
            for timer in ("commit", "log_write", "log_sync"):
                timer += "_duration_seconds"
                if means := [1000 * one[f"{timer}_sum"] / one[f"{timer}_count"] for one in used if one.get(f"{timer}_count")]:
                    row[timer.replace("duration_seconds", "ms")] = spread(means)
            rows.append({"phase": name} | row)
        table(f"The mean {role} machine, each second", rows)

    def slowest(self) -> None:
        """Sets the storage machines whose commits or whose own threads waited longest beside the median one."""
        rows = []
        for step in range(len(self.plan.steps)):
            used = {machine: one for machine, one in self.used("storage", *self.measured(step)).items() if one.get("commit_duration_seconds_count")}
            for one in used.values():
                one["commit_ms"] = 1000 * one["commit_duration_seconds_sum"] / one["commit_duration_seconds_count"]
            columns = ("commit_ms", "stolen", "idle", "queued", "work_us", "shard_writes_total", "bytes_in")
            rows.append({"step": step + 1, "machine": "median"} | {column: quantile((one[column] for one in used.values()), 0.5) for column in columns})
            worst = {machine for column in ("commit_ms", "queued") for machine in sorted(used, key=lambda machine: used[machine][column])[-2:]}
            rows += [{"step": step + 1, "machine": machine} | {column: used[machine][column] for column in columns} for machine in sorted(worst)]
        table("The slowest storage machines", rows)

    def profiles(self) -> None:
        if paths := list(self.folder.glob("*/*.pprof")):
            table(f"The CPU time in {len(paths)} profiles", [{"work": work, "%": 100 * share} for work, share in profiles.shares(paths).items()])

    def verdicts(self) -> None:
        for machine in self.plan.having("check"):
            print("\n## The check\n", *self.lines(machine, "catena-check.log")[-1:], sep="\n")
            print(*(line for line in self.lines(machine, "events.log") if ": exit " in line), sep="\n")


def unpack(archives: list[str], folder: Path) -> Run:
    for name in archives:
        with tarfile.open(name) as archive:
            archive.extractall(folder, filter="data")
    return Run(folder)


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as folder:
        run = unpack(sys.argv[2:], Path(folder))
        run.calls(sys.argv[1])
        run.timeline()
        spans = run.phases() | {f"step {step + 1}": run.measured(step) for step in range(len(run.plan.steps))}
        for role in ("storage", "load", "member"):
            run.machines(role, spans)
        run.slowest()
        run.profiles()
        run.verdicts()


if __name__ == "__main__":
    main()
