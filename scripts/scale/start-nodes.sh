#!/bin/sh
# Starts this machine's storage nodes in the background, on ports 7400 and up.
# Run again, it restarts them on the same folders.
#
#   start-nodes.sh PROGRAM DATA LOGS HOST COUNT --membership A,B,C --rack R [NODE FLAGS]
#
# HOST is the name at which other machines reach this one.
set -eu
[ $# -gt 5 ] || { echo "usage: start-nodes.sh PROGRAM DATA LOGS HOST COUNT NODE-FLAGS" >&2; exit 2; }
program=$1 data=$2 logs=$3 host=$4 count=$5
shift 5
for i in $(seq 0 $((count - 1))); do
  port=$((7400 + i))
  "$program" node --name "$host-$i" --host "$host" --dir "$data/$host-$i" \
    --listen "0.0.0.0:$port" --advertise "$host:$port" "$@" >>"$logs/node-$i.log" 2>&1 &
done
