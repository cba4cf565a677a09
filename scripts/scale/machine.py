#!/usr/bin/env python3
"""Does one machine's part of a run on separate machines. Give every machine `load`, and when all are ready `play`."""
import argparse
import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import ssl
import subprocess
import sys
import tarfile
import time
import urllib.request
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

import hops
import sample
from plan import Event, Plan, numbers

READY = "reading the start"
METRICS = re.compile(r"catena_(\w+_duration_seconds_(sum|count)|\w+_total)\b")


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def holds_within(seconds: float, condition: Callable[[], bool], pause: float = 0.2) -> bool:
    deadline = time.time() + seconds
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(pause)
    return True


def runs(pid: int) -> bool:
    """A process shows as a zombie before its last thread has ended, and holds its port until then."""
    try:
        stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return False
    return stat[0] != "Z" or stat[17] != "1"


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.plan = options, Plan.read(options.plan, options.set)
        self.me: int = options.me
        self.role, self.host = self.plan.role(self.me), self.plan.host(self.me)
        self.work: Path = options.work
        self.logs = self.work / "logs"
        storage = self.plan.having("storage")
        self.environment = os.environ | {
            "CATENA_TLS_CA": str(options.programs / "ca.crt"), "CATENA_TLS_CERT": str(self.work / "me.crt"),
            "CATENA_TLS_KEY": str(self.work / "me.key"), "TMPDIR": str(self.work),
            "CATENA_CLUSTER": self.plan.addresses([storage[(self.me + i * len(storage) // 3) % len(storage)] for i in range(3)]),
        }

    # Processes

    def command(self, program: str, line: str) -> list[str]:
        return [str(self.options.programs / program), *shlex.split(line)]

    def call(self, line: str, seconds: float = 60) -> subprocess.CompletedProcess[str]:
        command = ["timeout", str(seconds), *self.command("catena", line)]
        return subprocess.run(command, env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)

    def spawn(self, name: str, command: list[str], **variables: str) -> None:
        with (self.logs / f"{name}.log").open("a") as log:
            process = subprocess.Popen(command, env=self.environment | variables, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        (self.work / f"{name}.pid").write_text(str(process.pid))

    def spawn_phase(self, phase: str) -> None:
        self.spawn(phase, [sys.executable, "-B", *sys.argv[: sys.argv.index(self.options.phase)], phase])

    def pids(self, names: str) -> list[int]:
        return [pid for path in self.work.glob(f"{names}.pid") if runs(pid := int(path.read_text() or 0))]

    def send(self, number: signal.Signals, names: str = "catena*") -> None:
        for pid in self.pids(names):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def note(self, text: str) -> None:
        with (self.logs / "events.log").open("a") as log:
            log.write(f"{time.time():.2f} {text}\n")

    def get(self, path: str) -> bytes:
        tls = ssl.create_default_context(cafile=self.environment["CATENA_TLS_CA"])
        tls.load_cert_chain(self.work / "me.crt", self.work / "me.key")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        with opener.open(f"https://{self.host}:{self.plan.port}{path}", timeout=40) as reply:
            return bytes(reply.read())

    def start_servers(self, program: str) -> None:
        plan, members = self.plan, self.plan.addresses(self.plan.having("member"))
        if self.role == "member":
            nodes = plan.nodes * (len(plan.having("storage")) - plan.absent)
            lines = [f"membership --peers {members} --nodes {nodes} {plan.member_flags}"]
        elif self.role == "storage":
            lines = [f"node --membership {members} --host {self.host} --rack r{plan.rack(self.me)} {plan.node_flags}"] * plan.nodes
        else:
            return
        switches = self.work / "faults.json"
        switches.write_text(plan.faults if self.role == "storage" else "{}")
        for i, line in enumerate(lines):
            line += f" --name {self.host}-{i} --dir {self.options.data}/{i} --listen {plan.listen(self.me)}:{plan.port + i} --advertise {self.host}:{plan.port + i}"
            self.spawn(f"catena{i}", self.command(program, line), CATENA_FAULTS=str(switches) if plan.faults else "")

    # Phases that stay in the background

    def watch(self) -> None:
        with (self.logs / "hops").open("a", buffering=1) as log:
            hops.beside(hops.serve, self.plan, self.me, log)
            while True:
                print(json.dumps(sample.take(self.pids("catena*"), self.plan.link)), flush=True)
                time.sleep(1 - time.time() % 1)

    def drive(self) -> None:
        """Runs the benchmark, and puts the time before each line of its log. `play` gives it the start."""
        plan = self.plan
        steps = ",".join(str(rate / len(plan.having("load"))) for rate in plan.steps)
        line = (f"bench kestrel --dataset k{self.me} --skip-cost --json --ask-start --steps {steps}"
                f" --warm-up {plan.warm_up}s --duration {plan.step_seconds - plan.warm_up}s {plan.bench_flags}")
        with (self.logs / "result.json").open("w") as result:
            bench = subprocess.Popen(self.command(plan.client, line), env=self.environment, stdin=subprocess.PIPE, stdout=result, stderr=subprocess.PIPE, text=True)
        (self.work / "catena-bench.pid").write_text(str(bench.pid))
        assert bench.stdin and bench.stderr
        for said in bench.stderr:
            print(f"{time.time():.2f} {said}", end="", flush=True)
            if READY in said:
                holds_within(3600, (self.logs / "start").exists, 0.05)
                bench.stdin.write(datetime.fromtimestamp(float((self.logs / "start").read_text()), UTC).isoformat())
                bench.stdin.close()
        print(f"{time.time():.2f} exit {bench.wait()}")

    # Events

    def is_hit(self, event: Event) -> bool:
        kind, _, which = event.on.partition(" ")
        if kind == "leader":
            return self.role == "member" and bool(self.pids("catena*")) and b"\ncatena_membership_leader 1" in self.get("/metrics")
        if kind == "rack":
            return self.role == "storage" and self.plan.rack(self.me) == int(which)
        return self.role == kind and (not which or self.plan.having(kind).index(self.me) in numbers(which))

    def restart(self, program: str) -> None:
        self.send(signal.SIGTERM)
        if not holds_within(30, lambda: not self.pids("catena*"), 0.02):
            raise TimeoutError("the servers did not stop")
        self.start_servers(program)

    def run_and_note(self, line: str, seconds: float = 60) -> None:
        # A member has the status at hand, and a node would have to fetch it.
        began, done = time.time(), self.call(f"{line} --cluster {self.plan.addresses(self.plan.having('member'))}", seconds)
        self.note(f"catena {line}: exit {done.returncode} after {time.time() - began:.1f} s\n{done.stdout}")

    def happen(self, event: Event, start: float) -> None:
        # Asking who leads takes a while, and must not delay the fault.
        sleep_until(start + event.at - 2)
        if not self.is_hit(event):
            return
        sleep_until(start + event.at)
        self.note(f"{event.do} {event.argument}")
        match event.do:
            case "pause" | "resume" | "kill":
                self.send({"pause": signal.SIGSTOP, "resume": signal.SIGCONT, "kill": signal.SIGKILL}[event.do])
            case "start" if not self.pids("catena*"):
                self.start_servers(event.argument or self.plan.server)
            case "restart":
                self.restart(event.argument or self.plan.server)
            case "profile":
                (self.logs / f"cpu-{event.at:.0f}.pprof").write_bytes(self.get(f"/debug/pprof/profile?seconds={event.argument}"))
            case "dial":
                self.note(f"dialed in {hops.dial(self.plan):.1f} ms")
            case "command":
                self.run_and_note(event.argument)

    def keep_metrics(self, start: float) -> None:
        """Logs the first node's counters and the machine's programs at both ends of each measured step."""
        for step in range(len(self.plan.steps)):
            for moment in (self.plan.warm_up, self.plan.step_seconds):
                sleep_until(start + step * self.plan.step_seconds + moment)
                totals = {"time": time.time()} | {f"cpu of {name}": used for name, used in sample.cpu_by_program().items()}
                with contextlib.suppress(OSError):  # the node may be down, and a load machine has none
                    for name, value in (line.rsplit(" ", 1) for line in self.get("/metrics").decode().splitlines() if METRICS.match(line)):
                        name = re.sub(r'\{shard="\d+"\}', "", name).removeprefix("catena_")
                        totals[name] = totals.get(name, 0) + float(value)
                with (self.logs / "metrics").open("a") as log:
                    log.write(json.dumps(totals) + "\n")

    # Phases

    def serve(self) -> None:
        """Starts this machine's servers and its sampling, also after a loss of power."""
        self.spawn_phase("watch")
        self.start_servers(self.plan.server)

    def load(self) -> None:
        """Needs empty folders, as `stop` leaves them, and returns when this machine is ready to play."""
        self.logs.mkdir(parents=True)
        (self.logs / "plan.json").write_text(json.dumps(vars(self.plan), default=vars))
        authority = f"--ca-cert {self.options.programs}/ca.crt --ca-key {self.options.programs}/ca.key"
        role = f"node --hosts {self.host}" if self.role in ("member", "storage") else "admin"
        self.call(f"certs issue me --role {role} --dir {self.work} {authority}").check_returncode()
        self.serve()
        if self.role in ("member", "storage"):
            return
        deadline = time.time() + self.plan.load_within
        if not holds_within(self.plan.load_within, lambda: self.call(f"put scale {self.me} up").returncode == 0, 1):
            sys.exit("the cluster takes no writes")
        self.note("the cluster takes writes")
        if self.role == "check":
            if self.plan.feed:
                self.run_and_note(f"feed --keep {self.plan.feed}")
            return
        ready = holds_within(deadline - time.time(), self.has_loaded)
        print((self.logs / "drive.log").read_text().splitlines()[-1][:200])
        sys.exit(not ready)

    def has_loaded(self) -> bool:
        """Starts the benchmark again if it has given up. It carries on with its data set."""
        if not self.pids("drive"):
            self.spawn_phase("drive")
        return READY in (self.logs / "drive.log").read_text()

    def agree_on_start(self) -> float:
        """Takes `+SECONDS` from the first machine to store it, since the request ID lets only one write apply."""
        if not self.options.start.startswith("+"):
            return float(self.options.start)
        self.call(f"put scale start {time.time() + float(self.options.start)} --id start")
        return float(self.call("get scale start").stdout)

    def play(self) -> None:
        """Goes through the timetable, and returns when this machine's audit or check has ended."""
        plan, start = self.plan, self.agree_on_start()
        (self.work / "start").write_text(str(start))
        (self.work / "start").rename(self.logs / "start")
        for event in plan.events:
            hops.beside(self.happen, event, start)
        hops.beside(self.keep_metrics, start)
        if self.role == "load":
            for _ in range(hops.PATHS):
                hops.beside(hops.probe, plan, self.me)
        if self.role == "check":
            tls = " ".join(f"--tls-{name} {self.environment['CATENA_TLS_' + name.upper()]}" for name in ("ca", "cert", "key"))
            seconds = int(start + plan.seconds - time.time()) - 10
            self.spawn("catena-check", self.command("promisecheck", f"--cluster {self.environment['CATENA_CLUSTER']} --duration {seconds}s --hogs 0 {tls} {plan.check_flags}"))
        sleep_until(start + plan.seconds + 1)
        deadline = time.time() + plan.end_within
        if self.role == "check":
            for line in ("status", f"wait --no-whole --for {plan.end_within // 3}s", "verify"):
                self.run_and_note(line, max(deadline - time.time(), 1))
        if self.role in ("load", "check"):
            holds_within(deadline - time.time(), lambda: not self.pids("catena*"))
            print((self.logs / ("drive.log" if self.role == "load" else "catena-check.log")).read_text().splitlines()[-1][:200])

    def pack(self) -> None:
        with tarfile.open(self.options.archive, "w:xz", preset=2) as archive:
            archive.add(self.logs, str(self.me))

    def stop(self) -> None:
        """Ends all that this machine has started, and deletes its data and logs."""
        self.send(signal.SIGKILL, "*")
        holds_within(30, lambda: not self.pids("*"), 0.02)
        for folder in (self.work, self.options.data):
            shutil.rmtree(folder, ignore_errors=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plan", type=Path, required=True)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="replaces a key of the plan, in TOML")
    parser.add_argument("--me", type=int, required=True, help="this machine's number in the plan")
    parser.add_argument("--programs", type=Path, required=True, help="the folder with the programs, ca.crt and ca.key")
    parser.add_argument("--data", type=Path, required=True, help="a folder for the servers' data, which `stop` deletes")
    parser.add_argument("--work", type=Path, required=True, help="a folder for the logs, which `stop` deletes")
    phases = parser.add_subparsers(dest="phase", required=True)
    for phase in ("load", "serve", "stop", "watch", "drive"):
        phases.add_parser(phase)
    phases.add_parser("play").add_argument("start", help="a Unix time, or +SECONDS")
    phases.add_parser("pack").add_argument("archive")
    options = parser.parse_args()
    machine = Machine(options)
    if machine.role:
        getattr(machine, options.phase)()


if __name__ == "__main__":
    main()
