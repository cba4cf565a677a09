#!/usr/bin/env bash
# Makes cluster-RELEASE.zip in the current folder. The arguments are a released program and its release.
set -euo pipefail
catena=$1 release=$2 zip=$PWD/cluster-$2.zip work=$(mktemp -d)
export CATENA_CLUSTER=127.0.0.1:30860
cd "$work"
"$catena" up --dir cluster --nodes 4 --shards 4 --port 30860 --memory 1GiB --id-window 500000h &
up=$!
trap 'rm -rf "$work"' EXIT
"$catena" wait

# Release 0.6.0 brought the feed, archives, deadlines, moves, and commits over several partitions.
has_feed() { [[ $release != 0.[2-5].0 ]]; }
gift() {
	echo '{"partition": "guild-1", "ops": [{"key": "sent", "add": 1}, {"partition": "guild-2", "key": "got", "add": 1}]}' |
		"$catena" txn --id "$1"
}
if has_feed; then
	"$catena" feed --keep 500000h
	"$catena" changes guild-2 --since 0s --cursor-file cursor
	"$catena" backup archive --follow &
	archiver=$!
	sleep 5
	gift gift
	"$catena" put guild-1 lease held --ttl 500000h
	"$catena" add guild-1 rewards 1 --id reward --keep-id 500000h
	"$catena" reshard 5
fi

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
if has_feed; then
	sleep 5
	kill -INT "$archiver"
	wait "$archiver"
fi

# The rest is only in the logs, and some of those are stand-ins'.
kill -KILL "$(pgrep -P $up -f 'name node4')"
for realm in realm-{1..6}; do
	save "$realm" ann 30000
	"$catena" delete "$realm" bob/save
	"$catena" delete "$realm" cid/ --prefix
	"$catena" add "$realm" gold 100 --id late-order
done
if has_feed; then gift late-gift; fi
mapfile -t children < <(pgrep -P $up)
kill -KILL "${children[@]}" $up
rm -f "$zip" cluster/*.log
zip -qr9 "$zip" .
