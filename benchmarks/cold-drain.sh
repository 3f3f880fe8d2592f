#!/usr/bin/env bash
# Drains a backlog from the disk in batches, beside live traffic.
# usage: benchmarks/cold-drain.sh [options for the drain]
#
#   MESSAGES   the backlog, of 4 KB each on 1,000 queues (1500000, which takes 19 GB)
#   LIVE_RATE  the live traffic's messages a second (2000)
#   DURATION   the seconds for which that is measured, which the drain should outlast (15)
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

backlog=(--messages "${MESSAGES:-1500000}" --queues 1000 --batch 10 --body random)

live() {
  bench --queues 1000 --rate "${LIVE_RATE:-2000}" --duration "${DURATION:-15}s" "$@" 2>/dev/null
}

start_cluster
bench --mode fill "${backlog[@]}" >/dev/null
# The compiler must have seen receives and deletes in batches too.
bench --queues 1000 --batch 10 --size 100 --warmup 1s --duration 10s >/dev/null 2>&1
echo "== live traffic alone"
live --warmup 10s

# Drops only these files from the page cache.
find "$cluster_dir"/node*/data -type f -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null
live --warmup 4s >"$cluster_dir/live.txt" &
live_pid=$!
sleep 2
echo "== the drain"
bench --mode drain "${backlog[@]}" "$@"
wait "$live_pid"
echo "== live traffic beside it"
cat "$cluster_dir/live.txt"
