#!/usr/bin/env bash
# Times backups or an archive beside a load, and then a restore, on three nodes of 4 cores. Linux only.
#
#   scripts/backups.sh FOLDER store|folder backup|archive|partition
#
# backup measures Kestrel's shape calm, and then while one backup follows another. archive measures the peaks of trades and of
# Kestrel's shape, with no feed and then archived, and how far the archive lags at those and at RATE.
# partition takes one realm of REALMS hundred players back, after some trades. The nodes' files go
# into a new folder within FOLDER, and the backups into one within /dev/shm. A store is SeaweedFS, whose weed must be on the PATH.
# Settings: CATENA (the binary), REALMS (600), RATE (30000), DURATION (10s), PORT (7400), and the first of its 28 cores in CORE (0).
set -euo pipefail

catena=${CATENA:-catena} port=${PORT:-7400} core=${CORE:-0} kind=$2
cores() { echo "$((core + $1))-$((core + $2))"; }
dir=$(mktemp -d -p "$1") vault=$(mktemp -d -p /dev/shm)
running=()
trap 'kill "${running[@]}" 2>/dev/null; wait; rm -rf "$dir" "$vault"' EXIT
export CATENA_CLUSTER=127.0.0.1:$port

start() {
  "$catena" up --dir "$dir/data" --port "$port" --nodes 3 --shards 15 --memory 12GiB --node-cores 4 "$@" >"$dir/up.log" 2>&1 &
  up=$! first=0
  running+=("$up")
  until grep -qs '^ready' "$dir/up.log"; do kill -0 "$up" && sleep 0.05; done
  for pid in $("$catena" status --json | python3 -c 'import json, sys; print(*(n["pid"] for n in json.load(sys.stdin)["nodes"]))'); do
    taskset -apc "$(cores "$first" $((first + 3)))" "$pid" >/dev/null
    first=$((first + 4))
  done
}

start_anew() {
  kill "$up"
  wait "$up" || true
  rm -rf "$dir/data" "$dir/up.log"
  start "$@"
}

place=$vault
if [[ $kind == store ]]; then
  export AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench AWS_SESSION_TOKEN='' CATENA_S3_ENDPOINT=http://127.0.0.1:$((port + 100))
  flags=() next=$((port + 100)) place=s3://backups
  for server in s3 master volume filer; do flags+=("-$server.port=$((next++))" "-$server.port.grpc=$((next++))"); done
  taskset -c "$(cores 20 27)" weed server -s3 -dir="$vault" -ip=127.0.0.1 -master.telemetry=false -s3.port.iceberg=0 \
    -master.volumeSizeLimitMB=8000 -volume.max=64 "${flags[@]}" >"$dir/weed.log" 2>&1 &
  running+=($!)
  curl -sf -o /dev/null --retry 60 --retry-delay 1 --retry-all-errors -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user bench:bench \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$CATENA_S3_ENDPOINT/backups"
fi

bench() {
  taskset -c "$(cores 12 15)" "$catena" bench "$@" --warm-up 2s --duration "${DURATION:-10s}" --json 2>"$dir/bench.log" | python3 -c '
import json, sys
r = json.load(sys.stdin)
print(*(f"{k}={r[k]}" for k in ("applied_per_s", "p50_ms", "p99_ms", "max_ms", "errors", "audit")))'
}
kestrel() { bench kestrel --dataset k --lasting-saves --realms "${REALMS:-600}" --rate "${RATE:-30000}"; }
peak() { bench trade --dataset t --realms "${REALMS:-600}"; }
kestrel_peak() { bench kestrel --dataset k --lasting-saves --realms "${REALMS:-600}" --in-memory; }
timed() { taskset -c "$(cores 16 19)" "$catena" "$@" 2>&1 | tail -n 1; }

# beside runs a load, and a command again and again until that has ended.
beside() {
  ("$1" >"$dir/beside") &
  local load=$!
  while kill -0 "$load" 2>/dev/null; do "$2"; done
  echo "$1 beside: $(cat "$dir/beside")"
}
count=0
back_up() { timed backup "$place/$((++count))"; }
lag() {
  curl -s "$CATENA_CLUSTER/metrics" | awk -v now="$(date +%s.%N)" '/^catena_archive_timestamp_seconds/ { print now - $2 }' >>"$dir/lags"
  sleep 0.2
}

follow() {
  "$catena" feed --keep 1h >/dev/null
  taskset -c "$(cores 16 19)" "$catena" backup --follow "$place/1" >"$dir/archive.log" 2>&1 &
  archiver=$!
  running+=("$archiver")
  until grep -qs 'has a full backup' "$dir/archive.log"; do kill -0 "$archiver" && sleep 0.1; done
  sleep 1.5
}

start
# A new store takes some 15 s over its first objects.
timed backup "$place/warm" >/dev/null &
if [[ $3 == backup ]]; then
  echo "kestrel calm: $(kestrel)"
  beside kestrel back_up
elif [[ $3 == partition ]]; then
  realm() { bench kestrel --dataset k --lasting-saves --realms 1 --players "${REALMS:-600}00" --rate "${RATE:-30000}"; }
  DURATION=1s realm
  follow
  at=$(date -uIns)
  realm
  partition=$(sed 's/.*"partition":"\([^"]*\)".*/\1/; q' <("$catena" changes --since "${at/,/.}"))
  SECONDS=0
  taskset -c "$(cores 16 19)" "$catena" restore "$place/1" --partition "$partition" --at "${at/,/.}" 2>&1 >/dev/null | tail -n 30
  echo "the command took $SECONDS s"
  exit
else
  for load in peak kestrel_peak; do echo "$load with no feed: $("$load")"; done
  start_anew
  follow
  for load in peak kestrel_peak kestrel; do
    beside "$load" lag
    echo "lag, median and most: $(sort -g "$dir/lags" | awk '{ all[NR] = $1 } END { print all[int(NR / 2)], all[NR] }') s"
    rm "$dir/lags"
  done
  kill "$archiver"
  wait "$archiver"
  echo "stored: $(du -sm "$vault" | cut -f1) MiB"
fi
start_anew --await-restore
timed restore "$place/1"
