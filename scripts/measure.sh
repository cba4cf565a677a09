#!/usr/bin/env bash
# Starts a fresh local cluster on fixed cores, runs benchmarks on other cores,
# and prints one line for each. Then it prints each node's peak memory and the
# size of its databases. Linux only.
#
#   scripts/measure.sh "--memory 20GiB" "trade --p99 10ms" "read"
#   NODE_CORES=4 scripts/measure.sh "--nodes 3 --shards 15 --memory 12GiB" \
#     "kestrel --dataset k --age 2 --p99 10ms" "kestrel --dataset k --rate 20000"
#
# The first argument holds the flags of `catena up`, and each other one the
# arguments of `catena bench`. Settings: CATENA (the binary), SERVER_CORES
# (0-11), LOAD_CORES (12-19), PORT (7400), TMPDIR (the disk to test), and
# NODE_CORES, which gives each node that many cores of its own, from core 0 on.
# With RESTART=1 it ends by killing every process, and times how long it takes
# until every shard takes writes again.
set -euo pipefail

catena=${CATENA:-catena}
port=${PORT:-7400}
dir=$(mktemp -d)
read -ra flags <<<"$1"
shift
[[ -z ${NODE_CORES:-} ]] || flags+=(--node-cores "$NODE_CORES")

start() {
  : >"$dir/up.log"
  taskset -c "${SERVER_CORES:-0-11}" "$catena" up --dir "$dir/data" --port "$port" "${flags[@]}" >>"$dir/up.log" 2>&1 &
  up=$!
  until grep -q ^ready "$dir/up.log"; do
    kill -0 "$up" || { cat "$dir/up.log" >&2; exit 1; }
    sleep 0.02
  done
}

crash() {
  local children
  mapfile -t children < <(pgrep -P "$up")
  kill -KILL "$up" "${children[@]}" || true
  wait "$up" 2>/dev/null || true
  # A process holds its port and its folder until its last thread has ended.
  for pid in "${children[@]}"; do
    while grep -qsE '^Threads:\s*([2-9]|[0-9]{2})' "/proc/$pid/status"; do sleep 0.02; done
  done
}

nodes() { "$catena" status --json | python3 -c 'import json, sys; print(*(n["pid"] for n in json.load(sys.stdin)["nodes"]))'; }

trap 'crash; rm -rf "$dir"' EXIT
trap 'exit 1' INT TERM
start

export CATENA_CLUSTER=127.0.0.1:$port
if [[ -d $dir/data/certs ]]; then
  export CATENA_TLS_CA=$dir/data/certs/ca.crt CATENA_TLS_CERT=$dir/data/certs/admin.crt CATENA_TLS_KEY=$dir/data/certs/admin.key
fi
if [[ ${NODE_CORES:-} ]]; then
  first=0
  for pid in $(nodes); do
    taskset -apc "$first-$((first + NODE_CORES - 1))" "$pid" >/dev/null
    first=$((first + NODE_CORES))
  done
fi

for run in "$@"; do
  read -ra args <<<"$run"
  echo "$run:"
  taskset -c "${LOAD_CORES:-12-19}" "$catena" bench "${args[@]}" --json >"$dir/result.json" 2>"$dir/bench.log" || tail -n 3 "$dir/bench.log" >&2
  python3 - "$dir/result.json" <<'PY'
import json, sys
result = json.load(open(sys.argv[1]))
names = dict(rate="applied_per_s", p50="p50_ms", p99="p99_ms", worst10s="worst_window_p99_ms", max="max_ms", errors="errors",
             cpu_us="server_cpu_us_per_trade", cores="server_cores", load_cores="client_cores", disk="disk_bytes_per_trade", writes="peer_writes_per_trade", audit="audit")
for step in result.get("earlier_steps", []) + [result]:
    print(" ", *(f"{name}={round(step[key], 2) if isinstance(step[key], float) else step[key]}" for name, key in names.items() if key in step))
    for name, call in step["calls"].items() if len(step["calls"]) > 1 else []:
        print(f"    {name}: rate={call['applied_per_s']:.0f} p50={call['p50_ms']:.2f} p99={call['p99_ms']:.2f} worst10s={call['worst_window_p99_ms']:.2f}")
    if storage := step.get("storage"):
        figures = storage.pop("disk", {}) | storage
        print("   ", *(f"{key[:-5]}mb={value / 1e6:.0f}" if key.endswith("_bytes") else f"{key}={value}" for key, value in figures.items()))
for step in result.get("search", {}).get("steps", [])[1:]:
    print(f"    tried {step['offered_per_s']:.0f}/s for {step['duration_s']:.0f} s: p99={step['p99_ms']:.2f},", step.get("miss", "held"))
PY
done

echo "peak memory of each node, MiB: $(for pid in $(nodes); do awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status"; done | xargs)"
echo "databases of each node, MiB: $(du -sm "$dir"/data/node*/shards 2>/dev/null | cut -f1 | xargs)"
if [[ ${RESTART:-} ]]; then
  crash
  began=$(date +%s%3N)
  start
  echo "every shard took writes $(($(date +%s%3N) - began)) ms after the restart"
fi
