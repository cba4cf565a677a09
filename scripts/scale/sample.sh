#!/bin/sh
# Prints a line about this Linux machine every SECONDS, until it is stopped. The
# counts are running totals, and CPU times are in hundredths of a second.
#
#   sample.sh SECONDS INTERFACE DATA
set -u
[ $# -eq 3 ] || { echo "usage: sample.sh SECONDS INTERFACE DATA" >&2; exit 2; }
echo time busy idle stolen catena_cpu catena_rss_pages catena_sockets packets_out bytes_out data_kib
while :; do
  processes=$(pgrep '^catena' | sed 's|^|/proc/|')
  sockets=$(for p in $processes; do find "$p/fd" -lname 'socket:*'; done | wc -l)
  # shellcheck disable=SC2046 # one word for each process
  awk -v now="$(date +%s.%N)" -v link="$2:" -v sockets="$sockets" -v data="$(df -k --output=used "$3" | tail -n 1)" '
    $1 == "cpu" { busy = $2 + $3 + $4 + $7 + $8; idle = $5 + $6; stolen = $9 }
    $2 ~ /^\(catena/ { cpu += $14 + $15; rss += $24 }
    $1 == link { bytes = $10; packets = $11 }
    END { printf "%.2f %d %d %d %d %d %d %s %s %d\n", now, busy, idle, stolen, cpu, rss, sockets, packets, bytes, data }
  ' /proc/stat /proc/net/dev $(for p in $processes; do echo "$p/stat"; done)
  sleep "$1"
done
