#!/usr/bin/env bash
# Upgrades real clusters from an older program to this checkout's, and exits with 0 only if every check holds.
#
#   scripts/upgrade.sh COMMIT|PROGRAM [PART...]
#
# The older program must be release 0.8.0 (commit 9dbf2c86) or later.
#
# The parts, all by default:
#   plain   under Kestrel's shape of load, node by node: forward, half way back, forward, `catena upgrade`
#   tls     the same with TLS, rack by rack
#   kills   the same steps while nodes and the membership leader are killed, with every promise checked
#   mixed   absent nodes, rebuilds, backups and commands across the two programs
#
# Settings: PORT (the first of 1,000, default 24000), SEED (1), and TMPDIR for the clusters' folders.
set -euo pipefail

from=${1:?usage: upgrade.sh COMMIT|PROGRAM [plain] [tls] [kills] [mixed]}
shift
(($#)) || set -- plain tls kills mixed
for part; do
  [[ $part =~ ^(plain|tls|kills|mixed)$ ]] || { echo "there is no part '$part'" >&2 && exit 2; }
done
root=$(cd "$(dirname "$0")/.." && pwd) work=$(mktemp -d)
trap 'rm -rf "$work/source" "$work/bin"' EXIT
mkdir "$work/source" "$work/bin"
older=$work/bin/catena-older newer=$work/bin/catena port=${PORT:-24000} seed=${SEED:-1}

if [[ -f $from && -x $from ]]; then
  cp "$from" "$older"
else
  git -C "$root" archive --end-of-options "$from" | tar -x -C "$work/source"
  go build -C "$work/source" -buildvcs=false -o "$older" ./cmd/catena
fi
cd "$root"
go build -o "$work/bin/" ./cmd/{catena,torture,promisecheck}

for part; do
  echo "== $part"
  case $part in
  plain | tls) "$work/bin/torture" upgrade --trial "$part" --from "$older" --binary "$newer" --seed "$seed" --first-port "$port" --out "$work" ;;
  kills) "$work/bin/promisecheck" --from "$older" --binary "$newer" --seed "$seed" --port "$port" --dir "$work" --no-forced --crashes --duration 20s ;;
  mixed) go test -count=1 -tags older ./cmd/catena -run TestTwoPrograms -older "$older" ;;
  esac
done
echo "Every check holds. The logs and pictures are in $work"
