#!/bin/sh
# Joins the progress lines of benchmarks that had the same --start-at. For every
# two seconds it prints the calls a second, the errors so far and the longest wait.
#
#   timeline.sh LOG...
set -eu
[ $# -gt 0 ] || { echo "usage: timeline.sh LOG..." >&2; exit 2; }
awk '
  FNR == 1 { step = 1 }
  $1 == "step" { step = $2 }
  $4 == "calls/s" {
    at = step " " 2 * int($1 / 2)
    rate[at] += $3; errors[at] += $5
    if ($9 > longest[at]) longest[at] = $9
  }
  END { for (at in rate) print at, rate[at], errors[at], longest[at] + 0 }
' "$@" | sort -k1,1n -k2,2n | sed '1i step second calls_per_s errors longest_ms'
