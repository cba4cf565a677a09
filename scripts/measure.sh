#!/usr/bin/env bash
# Starts a fresh local cluster on fixed cores, runs benchmarks on other cores,
# and prints one line for each. Then it prints each node's peak memory and the
# size of its databases, and last the score of each run of Kestrel's shape. Linux only.
#
#   scripts/measure.sh "--memory 20GiB" "trade --p99 10ms" "read"
#   NODE_CORES=4 scripts/measure.sh "--nodes 3 --shards 15 --memory 12GiB" \
#     "kestrel --dataset k --age 2 --p99 10ms" "kestrel --dataset k --rate 20000"
#
# The first argument holds the flags of `catena up`, and each other one the
# arguments of `catena bench`. Settings: CATENA (the binary), SERVER_CORES
# (0-11), LOAD_CORES (12-19), PORT (7400), TMPDIR (the disk to test), and
# NODE_CORES, which gives each node that many cores of its own, from the first of
# SERVER_CORES on. KEEP names a folder for the benchmarks' JSON, and PROBE=1
# times a bare sync beside them.
# LOAD_GOGC (100) is Go's GOGC for the benchmarks alone, and LOAD_CATENA another binary for them.
# LOADERS runs each benchmark in that many processes, which divide LOAD_CORES and start together after
# START_IN (60) seconds. A % in the arguments stands for the process's number, and in the first for nothing.
# FEED has the flags of `catena feed`, and FOLLOW those of a `catena bench feed` that runs
# beside each benchmark but the first, which loads the data, on FOLLOW_CORES (20-31).
# BESIDE is a command that runs beside each benchmark, and is waited for.
# With RESTART=1 it ends by killing every process, and times how long it takes
# until every shard takes writes again.
set -euo pipefail

catena=${CATENA:-catena}
port=${PORT:-7400}
server_cores=${SERVER_CORES:-0-11}
load_cores=${LOAD_CORES:-12-19}
here=$(dirname "$0")
loaders=${LOADERS:-1}
benches=()
status=0
dir=$(mktemp -d)
read -ra flags <<<"$1"
shift
[[ -z ${NODE_CORES:-} ]] || flags+=(--node-cores "$NODE_CORES")

start() {
  : >"$dir/up.log"
  taskset -c "$server_cores" "$catena" up --dir "$dir/data" --port "$port" "${flags[@]}" >>"$dir/up.log" 2>&1 &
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

# Loaders that shared cores would hold up each other's calls for whole time slices.
cores_of() {
  taskset -c "$load_cores" python3 -c "import os; c = sorted(os.sched_getaffinity(0)); a, b = ($1 * len(c) // $loaders, ($1 + 1) * len(c) // $loaders); print(*c[a:max(b, a + 1)], sep=',')"
}

# shellcheck disable=SC2329 # the trap calls it
clean_up() {
  for pid in "${benches[@]}" ${probe:-}; do kill "$pid" 2>/dev/null || true; done
  crash 2>/dev/null
  rm -rf "$dir"
}

trap clean_up EXIT
trap 'exit 1' INT TERM
start

export CATENA_CLUSTER=127.0.0.1:$port
if [[ -d $dir/data/certs ]]; then
  export CATENA_TLS_CA=$dir/data/certs/ca.crt CATENA_TLS_CERT=$dir/data/certs/admin.crt CATENA_TLS_KEY=$dir/data/certs/admin.key
fi
if [[ ${NODE_CORES:-} ]]; then
  first=${server_cores%%[-,]*}
  for pid in $(nodes); do
    taskset -apc "$first-$((first + NODE_CORES - 1))" "$pid" >/dev/null
    first=$((first + NODE_CORES))
  done
fi

read -ra feed <<<"${FEED:-}"
read -ra follow <<<"${FOLLOW:-}"
((${#feed[@]} == 0)) || "$catena" feed "${feed[@]}" >/dev/null

touch "$dir/syncs"
if [[ ${PROBE:-} ]]; then
  taskset -c "$load_cores" "$here/sync-probe.py" "$dir/probe" >"$dir/syncs" &
  probe=$!
fi

results=()
for run in "$@"; do
  read -ra args <<<"$run"
  echo "$run:"
  result=$dir/result${#results[@]}.json
  results+=("$result")
  together=()
  ((loaders == 1)) || together=(--start-at "$(date -uIseconds -d "${START_IN:-60} seconds")")
  for ((i = 0; i < loaders; i++)); do
    GOGC=${LOAD_GOGC:-100} taskset -c "$(cores_of $i)" "${LOAD_CATENA:-$catena}" bench "${args[@]//%/${i#0}}" "${together[@]}" --json >"$result.$i" 2>"$dir/bench$i.log" &
    benches[i]=$!
  done
  if ((${#follow[@]} > 0 && ${#results[@]} > 1)); then
    taskset -c "${FOLLOW_CORES:-20-31}" "$catena" bench feed "${follow[@]}" 2>"$dir/bench$loaders.log" &
    benches[loaders]=$!
  fi
  if [[ ${BESIDE:-} ]]; then
    bash -c "$BESIDE" 2>"$dir/bench${#benches[@]}.log" &
    benches+=($!)
  fi
  for i in "${!benches[@]}"; do
    wait "${benches[i]}" || { status=1; tail -n 3 "$dir/bench$i.log" >&2; }
  done
  benches=()
  if ((loaders == 1)); then mv "$result.0" "$result"; else "${LOAD_CATENA:-$catena}" bench merge --json "$result".* >"$result" || status=1; fi
  [[ -s $result ]] || exit 1
  [[ -z ${KEEP:-} ]] || cp "$result" "$KEEP"
  "$here/summarize.py" full "$result"
done

echo "peak memory of each node, MiB: $(for pid in $(nodes); do awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status"; done | xargs)"
echo "databases of each node, MiB: $(du -sm "$dir"/data/node*/shards 2>/dev/null | cut -f1 | xargs)"
if [[ ${RESTART:-} ]]; then
  crash
  began=$(date +%s%3N)
  start
  echo "every shard took writes $(($(date +%s%3N) - began)) ms after the restart"
fi
"$here/summarize.py" scores "$dir/syncs" "${results[@]}"
exit "$status"
