#!/usr/bin/env bash
# Starts a fresh local cluster on fixed cores, runs benchmarks on other cores,
# and prints one line for each.
#
#   scripts/measure.sh "--memory 20GiB" "trade --p99 10ms" "read"
#
# The first argument holds the flags of `catena up`, and each other one the
# arguments of `catena bench`. Settings: CATENA (the binary), SERVER_CORES
# (0-11), LOAD_CORES (12-19), PORT (7400), TMPDIR (the disk to test), and
# NODE_CORES, which gives each node that many cores of its own, from core 0 on.
set -euo pipefail

catena=${CATENA:-catena}
port=${PORT:-7400}
dir=$(mktemp -d)
read -ra flags <<<"$1"
shift
[[ -z ${NODE_CORES:-} ]] || flags+=(--node-cores "$NODE_CORES")

taskset -c "${SERVER_CORES:-0-11}" "$catena" up --dir "$dir/data" --port "$port" "${flags[@]}" >"$dir/up.log" 2>&1 &
up=$!
trap 'kill $up; wait; rm -rf "$dir"' EXIT
until grep -q ^ready "$dir/up.log"; do
  kill -0 $up || { cat "$dir/up.log" >&2; exit 1; }
  sleep 0.1
done

export CATENA_CLUSTER=127.0.0.1:$port
if [[ -d $dir/data/certs ]]; then
  export CATENA_TLS_CA=$dir/data/certs/ca.crt CATENA_TLS_CERT=$dir/data/certs/admin.crt CATENA_TLS_KEY=$dir/data/certs/admin.key
fi
if [[ ${NODE_CORES:-} ]]; then
  first=0
  for pid in $("$catena" status --json | python3 -c 'import json, sys; print(*(n["pid"] for n in json.load(sys.stdin)["nodes"]))'); do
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
             cpu_us="server_cpu_us_per_trade", cores="server_cores", disk="disk_bytes_per_trade", writes="peer_writes_per_trade", audit="audit")
for step in result.get("earlier_steps", []) + [result]:
    print(" ", *(f"{name}={round(step[key], 2) if isinstance(step[key], float) else step[key]}" for name, key in names.items() if key in step))
PY
done
