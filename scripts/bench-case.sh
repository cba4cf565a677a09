#!/usr/bin/env bash
# Runs one `catena bench` on a new local cluster, and adds what bench cannot
# see: each node's peak memory, and the size of its files. Linux only.
#
#   scripts/bench-case.sh 'FLAGS OF UP' trade|mix|... [FLAGS OF BENCH]
#
# Settings: CATENA (./catena), PORT (7400), SERVER_CORES (0-11), LOAD_CORES
# (12-19) and TMPDIR. With RESTART=1 it then kills every process with SIGKILL,
# and times how long it takes until every shard takes writes again.
set -euo pipefail

read -ra up_flags <<<"${1:?usage: bench-case.sh 'FLAGS OF UP' WORKLOAD [FLAGS OF BENCH]}"
catena=${CATENA:-./catena}
port=${PORT:-7400}
scratch=$(mktemp -d)

start() {
  : >"$scratch/up.log"
  taskset -c "${SERVER_CORES:-0-11}" "$catena" up --dir "$scratch/data" --port "$port" "${up_flags[@]}" >>"$scratch/up.log" 2>&1 &
  up=$!
  until grep -q '^ready' "$scratch/up.log"; do
    kill -0 "$up" || { cat "$scratch/up.log" >&2 && exit 1; }
    sleep 0.02
  done
}

crash() {
  local children
  mapfile -t children < <(pgrep -P "$up")
  kill -KILL "$up" "${children[@]}" || true
  wait "$up" 2>/dev/null || true
  for pid in "${children[@]}"; do
    while grep -qs '^Threads:\s*\([2-9]\|1[0-9]\)' "/proc/$pid/status"; do sleep 0.02; done
  done
}

peak_memory() {
  printf 'peak RSS of each node, MiB:'
  for pid in $(pgrep -P "$up" -f ' node '); do awk '/^VmHWM/ { printf " %d", $2 / 1024 }' "/proc/$pid/status"; done
  echo
}

trap 'crash; rm -rf "$scratch"' EXIT
trap 'exit 1' INT TERM
start
taskset -c "${LOAD_CORES:-12-19}" "$catena" bench "${@:2}" --cluster "127.0.0.1:$port"
peak_memory
echo "databases of each node, MiB: $(du -sm "$scratch"/data/node*/shards 2>/dev/null | cut -f1 | xargs)"
if [[ ${RESTART:-} ]]; then
  crash
  began=$(date +%s%3N)
  start
  echo "every shard took writes $(($(date +%s%3N) - began)) ms after the restart"
  peak_memory
fi
