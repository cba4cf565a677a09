#!/usr/bin/env bash
# Scores Kestrel's shape, with lasting saves, on a fresh wide cluster: twelve nodes of 2 cores
# in four racks, with TLS, 32 clients and the files in memory. Its last lines are one for each rate.
#
#   scripts/wide.sh DURATION RATE[,RATE...] [FLAGS OF BENCH]
#   CATENA=./catena scripts/wide.sh 60s 40000,100000
#   scripts/wide.sh 20s peak --via blocking --in-flight 64
#
# It needs 32 cores and about 60 GB of memory. The rate "peak" keeps a fixed number of calls in progress.
# Settings: NODES (12), REALMS (75 for each node), CLIENTS (32), AGE (1), WARM_UP (4s), FOLDER (/dev/shm), UP_FLAGS,
# and those of measure.sh, such as CATENA. The nodes get the first cores, and the load the rest of 32.
# A client opens three files for each node and one for datagrams, so 1,000 clients may need LOADERS=4, which divides all among four processes.
set -euo pipefail

if (($# < 2)); then
  echo "usage: $0 DURATION RATE[,RATE...] [FLAGS OF BENCH]" >&2
  exit 2
fi
nodes=${NODES:-12}
loaders=${LOADERS:-1}
export TMPDIR=${FOLDER:-/dev/shm} NODE_CORES=${NODE_CORES:-2}
export SERVER_CORES=${SERVER_CORES:-0-$((nodes * NODE_CORES - 1))} LOAD_CORES=${LOAD_CORES:-$((nodes * NODE_CORES))-31}
# All clients share a process, whose collections hold them up together. The driver in peers/ has the same setting.
export LOAD_GOGC=${LOAD_GOGC:-400}
mkdir -p "$TMPDIR"
common="kestrel --dataset k% --lasting-saves --in-memory --realms $((${REALMS:-75 * nodes} / loaders)) --clients $((${CLIENTS:-32} / loaders))"
common+=" --age ${AGE:-1} --warm-up ${WARM_UP:-4s} --duration $1"

# Each rate is a run of its own, which first lets the nodes rest, and ends with an audit.
runs=()
for rate in ${2//,/ }; do
  [[ $rate == peak ]] && runs+=("$common ${*:3}") || runs+=("$common --rate $((rate / loaders)) ${*:3}")
done
exec "$(dirname "$0")/measure.sh" "--nodes $nodes --racks 4 --shards $((5 * nodes)) --memory $((2 * nodes))GiB --tls ${UP_FLAGS:-}" "${runs[@]}"
