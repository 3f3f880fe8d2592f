#!/usr/bin/env bash
# Prints a hosts file for `tideq init --hosts`. Hosts are dealt out to three zones in turn.
# usage: benchmarks/hosts/hosts-file.sh NODES_PER_HOST MEMORY_MB HOST...
set -euo pipefail
(($# >= 3)) || { sed -n 's/^# usage/usage/p' "$0" >&2; exit 2; }
nodes_per_host=$1 memory_mb=$2
shift 2

zones=(a b c)
index=0
echo "nodes:"
for host in "$@"; do
  for ((i = 0; i < nodes_per_host; i++)); do
    echo "- {host: $host, port: $((9324 + i)), zone: ${zones[index % 3]}, memoryMb: $memory_mb}"
  done
  index=$((index + 1))
done
