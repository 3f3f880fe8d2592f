#!/usr/bin/env bash
# Watches this host's nodes for some seconds, and prints the median and the largest of each figure.
# usage: benchmarks/hosts/footprint.sh SECONDS PID...
set -euo pipefail
(($# >= 2)) || { sed -n 's/^# usage/usage/p' "$0" >&2; exit 2; }
seconds=$1
shift

cpu_ticks() {
  awk '{print $14 + $15}' "/proc/$1/stat"
}

declare -A before
for pid in "$@"; do before[$pid]=$(cpu_ticks "$pid"); done
sleep "$seconds"
for pid in "$@"; do
  echo "[$(($(cpu_ticks "$pid") - before[$pid])), $(awk '/VmRSS/ {print $2}' "/proc/$pid/status")," \
    "$(find "/proc/$pid/fd" -lname 'socket:*' 2>/dev/null | wc -l)]"
done | jq -sc --argjson seconds "$seconds" '
  def spread(f): map(f) | sort | [.[length / 2 | floor], .[-1]];
  {nodes: length, percentOfACore: spread(.[0] / $seconds), residentMb: spread(.[1] / 1024 | round), sockets: spread(.[2])}'
