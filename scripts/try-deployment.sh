#!/usr/bin/env bash
# Follows docs/operate/deployment.md on hosts that are network namespaces, under load. It needs root.
#
#   scripts/try-deployment.sh PROGRAM [TRADES-A-SECOND]
#
# A folder stands in for each host's disk, and start and stop for systemctl.
set -euo pipefail
program=$(realpath "${1:?usage: try-deployment.sh PROGRAM [TRADES-A-SECOND]}")
rate=${2:-5000}
deploy=$(realpath "$(dirname "$0")/../deploy")
work=$(mktemp -d)
net=catena$$
declare -A pids
made=()

clean_up() {
  local code=$?
  kill -9 "${pids[@]}" 2>/dev/null || true
  wait 2>/dev/null
  for name in "${made[@]}"; do ip netns delete "$name"; done
  if [ $code != 0 ]; then tail -n 8 "$work"/*.log; fi
  rm -rf "$work"
}
trap clean_up EXIT
cd "$work"

add_namespace() { ip netns add "$1" && made+=("$1") && ip -n "$1" link set lo up; }
add_namespace "$net"
ip -n "$net" link add switch up type bridge
for i in 1 2 3 4 9; do # host 9 is the operator's
  add_namespace "$net-$i"
  ip -n "$net" link add "port$i" up master switch type veth peer name eth0 netns "$net-$i"
  ip -n "$net-$i" address add "10.0.0.$i/24" dev eth0
  ip -n "$net-$i" link set eth0 up
done

operator=(ip netns exec "$net-9" env "CATENA_CLUSTER=10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400"
  CATENA_TLS_CA=certs/ca.crt CATENA_TLS_CERT=certs/ops.crt CATENA_TLS_KEY=certs/ops.key "$program")
catena() { echo "\$ catena $*" >&2 && "${operator[@]}" "$@"; }

install_host() {
  catena certs issue "db$1" --role node --hosts "10.0.0.$1"
  mkdir -p "db$1/etc/catena"
  cp certs/ca.crt "db$1/etc/catena/"
  for kind in crt key; do cp "certs/db$1.$kind" "db$1/etc/catena/host.$kind"; done
  for unit in node membership; do
    sed -E "/^#/d; s/=(db|rack)1/=\1$1/; s/(LISTEN=10.0.0.)1/\1$1/; s|=/etc|=$work/db$1/etc|" "$deploy/$unit.env" >"db$1/etc/catena/$unit.env"
  done
}
start() {
  mapfile -t settings <"db$2/etc/catena/$1.env"
  ip netns exec "$net-$2" env "${settings[@]}" CATENA_DIR="$work/db$2/data/$1" CATENA_HOST="db$2" CATENA_MEMORY=512MiB \
    "$program" "$1" >>"db$2-$1.log" 2>&1 &
  pids[$1$2]=$!
}
stop() { kill "${pids[$1$2]}" && wait "${pids[$1$2]}" && unset "pids[$1$2]"; }
start_three() {
  for i in 1 2 3; do start membership $i && start node $i; done
  catena wait --for 1m
}

catena certs ca
catena certs issue ops --role admin
for i in 1 2 3; do install_host $i; done
start_three

"${operator[@]}" bench trade --realms 100 --players 200 --rate "$rate" --duration 60s >bench.txt 2>bench.log &
pids[bench]=$!
until grep -q running bench.log; do kill -0 "${pids[bench]}" && sleep 0.2; done
catena add realm-7 alice/gold 100 --id top-up-1

install_host 4
start node 4
catena wait --nodes 4 --for 1m

for i in 1 2 3 4; do
  for unit in node membership; do
    if [ $unit$i = membership4 ]; then continue; fi
    echo "restart $unit on db$i"
    stop $unit $i
    start $unit $i
    catena wait --for 1m
  done
done
catena backup backup-1
catena status
if [ -s bench.txt ]; then echo "the load ended before the steps did" && exit 1; fi
wait "${pids[bench]}"
unset "pids[bench]"
cat bench.txt
catena verify | tail -n 1

echo "every disk is lost"
kill -9 "${pids[@]}"
wait 2>/dev/null
pids=()
rm -r db?/data
start_three
catena restore backup-1
[ "$(catena add realm-7 alice/gold 100 --id top-up-1)" = 100 ]
[ "$(catena get realm-7 alice/gold)" = 100 ]
catena export --no-ids | awk '
  /"key":"p[0-9]+\/gold"/ { match($0, /"counter":"?[0-9]+/); n = substr($0, RSTART, RLENGTH); gsub(/[^0-9]/, "", n); gold += n }
  END { printf "the players have %.0f gold\n", gold; exit gold != 100 * 200 * 1000000 }'
catena bench trade --realms 10 --players 200 --rate "$rate" --duration 2s | tail -n 1
catena verify | tail -n 1
echo "the deployment works"
