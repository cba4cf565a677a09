#!/usr/bin/env bash
# Scores Kestrel's shape, with lasting saves, on a fresh cluster of three nodes
# of 4 cores and 15 shards. Its last lines are one for each rate.
#
#   scripts/kestrel.sh FOLDER DURATION RATE[,RATE...] [FLAGS OF BENCH]
#   scripts/kestrel.sh /mnt/disk 120s 40000,60000 --wave-every 30s
#
# The cluster lives in a new folder within FOLDER, which is deleted at the end.
# On a disk a bare sync is timed beside it. In memory (/dev/shm) a rate must hold in every 10 s.
# Settings: REALMS (500), AGE (1), WARM_UP (10s), MEMORY (12GiB, for all nodes), UP_FLAGS,
# and those of measure.sh, but with the load on cores 12-15.
set -euo pipefail

if (($# < 3)); then
  echo "usage: $0 FOLDER DURATION RATE[,RATE...] [FLAGS OF BENCH]" >&2
  exit 2
fi
mkdir -p "$1"
export TMPDIR=$1 NODE_CORES=${NODE_CORES:-4} LOAD_CORES=${LOAD_CORES:-12-15}
common="kestrel --dataset k --lasting-saves --realms ${REALMS:-500} --age ${AGE:-1} --warm-up ${WARM_UP:-10s} --duration $2"
if [[ $(stat -f -c %T "$1") == tmpfs ]]; then
  common+=" --in-memory"
else
  export PROBE=1
  # Otherwise the kernel may write a build's files in the middle of a run.
  sync -f "$1"
fi

# Each rate is a run of its own, which first lets the nodes rest, and ends with an audit.
runs=()
for rate in ${3//,/ }; do runs+=("$common --rate $rate ${*:4}"); done
exec "$(dirname "$0")/measure.sh" "--nodes 3 --shards 15 --memory ${MEMORY:-12GiB} ${UP_FLAGS:-}" "${runs[@]}"
