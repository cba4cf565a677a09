#!/usr/bin/env bash
# Installs, starts, loads, measures and stops one peer. See README.md.
#   ./run.sh PEER SHARDS LANES,CONNS,BATCH,RATE...
#   ./run.sh postgres-kestrel SHARDS[,SHARDS...] score|RATE...
set -euo pipefail
cd "$(dirname "$0")"

peer=${1:?usage: run.sh PEER SHARDS LANES,CONNS,BATCH,RATE...}
shards=${2:-1}
root=${PEERS_DIR:?set PEERS_DIR to a scratch folder on the disk to test}
if [[ $shards == *,* ]]; then # each number gets a fresh cluster, and the results are repeated at the end
  output=$(mktemp)
  trap 'rm -f "$output"' EXIT
  for count in ${shards//,/ }; do ./run.sh "$peer" "$count" "${@:3}" | tee -a "$output" || echo "the run with $count shards failed" >&2; done
  grep "^$peer shards=" "$output"
  exit
fi
if [[ $peer == postgres-kestrel ]]; then # the sizes of scripts/kestrel.sh
  : "${REALMS:=500}" "${AGE:=1}" "${TIME:=120s}" "${BUFFERS_MIB:=4096}" "${DRIVER_CORES:=12-15}" "${LIMIT:=3600}"
fi
wal_mib=${WAL_MIB:-3500}
server_cores=${SERVER_CORES:-0-11}
driver_cores=${DRIVER_CORES:-12-17}
base_port=${BASE_PORT:-27300}
family=${peer%%-*}
env=$root/env/$family
bin=$env/bin
pids=()
stop_signal=KILL
as=() # prefix that runs a server as another user

mkdir -p "$root/env"
data=$(mktemp -d "$root/data.XXXXXX")
file_system=$(stat -f -c %T "$data")
stop() {
  [[ -z ${probe:-} ]] || kill "$probe" || true
  if ((${#pids[@]})); then
    exec 2>/dev/null # the shell would announce each killed server
    kill -"$stop_signal" "${pids[@]}" || true
    wait
  fi
  rm -rf "$data"
}
trap stop EXIT

conda_install() { [[ -d $bin ]] || micromamba create -q -y -p "$env" -c conda-forge "$1"; }

# serve PORT COMMAND... starts a pinned server in the background.
serve() {
  taskset -c "$server_cores" "${as[@]}" "${@:2}" >"$data/$1.log" 2>&1 &
  pids+=($!)
}

# Each start_ function starts one shard on ports $1, $1+1 and $1+2.

install_valkey() { conda_install valkey-server; }
start_valkey() {
  local p follow=()
  for p in $1 $(($1 + 1)) $(($1 + 2)); do
    mkdir "$data/$p"
    # The log is rewritten only when all logs together near 15 GB.
    serve "$p" env JE_MALLOC_CONF=thp:always GLIBC_TUNABLES=glibc.malloc.hugetlb=1 \
      "$bin/valkey-server" --bind 127.0.0.1 --port "$p" --dir "$data/$p" --save '' \
      --appendonly yes --appendfsync always --auto-aof-rewrite-min-size $((5000 / shards))mb \
      --repl-diskless-sync-delay 0 --client-output-buffer-limit 'replica 0 0 0' \
      --latency-tracking no "${follow[@]}"
    follow=(--replicaof 127.0.0.1 "$1")
  done
}

install_postgres() { conda_install postgresql; }
start_postgres() {
  stop_signal=QUIT
  if ((EUID == 0)); then # PostgreSQL runs only as an ordinary user
    chown nobody "$data"
    as=(setpriv --reuid=nobody --regid=nogroup --clear-groups)
  fi
  local p
  (cd "$data" && "${as[@]}" "$bin/initdb" -D "$data/$1" -U peer -A trust --locale=C --no-data-checksums --no-sync >/dev/null)
  cat >>"$data/$1/postgresql.conf" <<CONF
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 600
max_prepared_transactions = 600
shared_buffers = $((${BUFFERS_MIB:-6000} / shards))MB
wal_buffers = 64MB
min_wal_size = $((wal_mib * 32 / 35 / shards))MB
max_wal_size = $((wal_mib / shards))MB
wal_keep_size = $((500 / shards))MB
checkpoint_timeout = 30min
synchronous_commit = on
synchronous_standby_names = 'FIRST 2 (*)'
hot_standby = off
plan_cache_mode = force_generic_plan
enable_seqscan = off
enable_bitmapscan = off
enable_hashjoin = off
enable_mergejoin = off
jit = off
deadlock_timeout = 20ms
track_activities = off
update_process_title = off
CONF
  # Saves leave dead pages and dirty buffers all the time. Both are dealt with steadily, and off the path of a commit.
  [[ $peer != postgres-kestrel ]] || cat >>"$data/$1/postgresql.conf" <<CONF
autovacuum_naptime = 1s
autovacuum_vacuum_cost_limit = 4000
autovacuum_analyze_threshold = 2000000000
bgwriter_delay = 10ms
bgwriter_lru_maxpages = 1000
backend_flush_after = 256kB
CONF
  # On a disk, commits are quickest if the log passes the page cache by.
  [[ $peer != postgres-kestrel || $file_system == tmpfs ]] || cat >>"$data/$1/postgresql.conf" <<CONF
debug_io_direct = wal
wal_sync_method = open_datasync
CONF
  # Write the log's segments ahead, as a server that has run a while has them.
  for ((p = 2; p < wal_mib * 2 / 35 / shards; p++)); do
    "${as[@]}" dd if=/dev/zero of="$data/$1/pg_wal/$(printf '00000001%016X' "$p")" bs=8k count=2048 conv=excl status=none
  done
  for p in $(($1 + 1)) $(($1 + 2)); do
    cp -a --sparse=never "$data/$1" "$data/$p"
    touch "$data/$p/standby.signal"
    echo "primary_conninfo = 'host=127.0.0.1 port=$1 user=peer application_name=s$p'
wal_retrieve_retry_interval = 200ms" >>"$data/$p/postgresql.conf"
  done
  sync -f "$data"
  for p in $1 $(($1 + 1)) $(($1 + 2)); do serve "$p" "$bin/postgres" -D "$data/$p" -p "$p"; done
}

# Pebble runs inside the driver.
install_pebble() { :; }
start_pebble() { :; }

go build -o "$data/driver" .
declare -F "start_$family" >/dev/null || { echo "unknown peer $peer" >&2; exit 2; }
if [[ $(ss -Hltn "sport >= :$base_port and sport < :$((base_port + 10 * shards))") ]]; then
  echo "ports from $base_port are in use: set BASE_PORT" >&2
  exit 1
fi

"install_$family"
for ((i = 0; i < shards; i++)); do "start_$family" $((base_port + 10 * i)); done
kestrel=(-lanes "${LANES:-1}" -age "${AGE:-0}" -warm-up "${WARM_UP:-10s}" -wave-every "${WAVE_EVERY:-0}")
if [[ $file_system == tmpfs ]]; then
  kestrel+=(-in-memory)
elif [[ $peer == postgres-kestrel ]]; then
  taskset -c "$driver_cores" ../scripts/sync-probe.py "$data/probe" >"$data/syncs" &
  probe=$!
  kestrel+=(-syncs "$data/syncs")
fi
GOGC=400 timeout "${LIMIT:-540}" taskset -c "$driver_cores" "$data/driver" -peer "$peer" -shards "$shards" \
  -dir "$data" -port "$base_port" -pids "${pids[*]}" -time "${TIME:-20s}" -realms "${REALMS:-1000}" \
  "${kestrel[@]}" "${@:3}" ||
  { tail -n 5 "$data/$base_port.log" >&2; exit 1; }
echo "data on disk: $(du -sh "$data" 2>/dev/null | cut -f1)"
