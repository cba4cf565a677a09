#!/usr/bin/env bash
# Plays a plan on this machine, with a loopback address for each of its machines, and prints the report.
#
#   rehearse.sh PLAN PROGRAMS FOLDER MACHINES [--set KEY=VALUE]...
set -euo pipefail
(($# >= 4)) || { echo "usage: $0 PLAN PROGRAMS FOLDER MACHINES [--set KEY=VALUE]..." >&2 && exit 2; }
here=$(dirname "$0") plan=$1 programs=$2 folder=$3 count=$4 changes=("${@:5}")

everywhere() {
  for ((me = 0; me < count; me++)); do
    python3 -B "$here/machine.py" --plan "$plan" --set 'hosts="127.0.1.{}"' --set 'link="lo"' "${changes[@]}" --me $me \
      --programs "$programs" --data "$folder/data$me" --work "$folder/work$me" "${@//%/$me}" &
  done
  wait
}

mkdir -p "$folder"
trap 'everywhere stop' EXIT
everywhere stop
everywhere load
everywhere play +5
everywhere pack "$folder/%.txz"
python3 -B "$here/report.py" "$programs/catena" "$folder"/*.txz
