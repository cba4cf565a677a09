#!/usr/bin/env bash
# Makes cluster-RELEASE.zip in the current folder. The arguments are a released program and its release.
set -euo pipefail
catena=$1 zip=$PWD/cluster-$2.zip work=$(mktemp -d)
export CATENA_CLUSTER=127.0.0.1:30860
cd "$work"
"$catena" up --dir cluster --nodes 4 --shards 4 --port 30860 --memory 1GiB --id-window 500000h &
up=$!
trap 'rm -rf "$work"' EXIT
"$catena" wait

save() { "$catena" put "$1" "$2/save" "$(printf "%${3}s" "$1 $2")"; }
for realm in realm-{1..6}; do
	for player in ann bob cid dee; do save "$realm" $player 20000; done
	"$catena" add "$realm" gold 5 --id order
done
"$catena" add realm-1 gold 7 --expiring-id 01980000-0000-7000-8000-000000000001
# A backup also puts all this into the databases.
"$catena" backup backup
"$catena" export backup.jsonl
"$catena" verify

# The rest is only in the logs, and some of those are stand-ins'.
kill -KILL "$(pgrep -P $up -f 'name node4')"
for realm in realm-{1..6}; do
	save "$realm" ann 30000
	"$catena" delete "$realm" bob/save
	"$catena" delete "$realm" cid/ --prefix
	"$catena" add "$realm" gold 100 --id late-order
done
mapfile -t children < <(pgrep -P $up)
kill -KILL "${children[@]}" $up
rm -f "$zip" cluster/*.log
zip -qr9 "$zip" cluster backup backup.jsonl
