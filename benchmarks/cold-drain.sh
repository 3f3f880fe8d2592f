#!/usr/bin/env bash
# Drains a backlog from the disk in batches, beside live traffic.
# usage: benchmarks/cold-drain.sh [options for the drain]     --rate 0 drains as fast as it can
#
#   MESSAGES   the backlog, of 4 KB each on 1,000 queues (2500000, which takes 32 GB)
#   LIVE_RATE  the live traffic's messages a second (10000)
#   DURATION   the seconds for which that is measured, which the drain should outlast (18)
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

backlog=(--messages "${MESSAGES:-2500000}" --queues 1000 --batch 10 --body random)

live() {
  bench --queues 1000 --rate "${LIVE_RATE:-10000}" --duration "${DURATION:-18}s" --threads 4 "$@" 2>/dev/null
}

start_cluster
bench --mode fill "${backlog[@]}" >/dev/null
# The compiler must have seen receives and deletes in batches too.
bench --queues 1000 --batch 10 --size 100 --warmup 1s --duration 10s >/dev/null 2>&1
echo "== live traffic alone"
live --warmup 12s

# Drops only these files from the page cache.
find "$cluster_dir"/node*/data -type f -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null
live --warmup 12s >"$cluster_dir/live.txt" &
live_pid=$!
sleep 9
echo "== the drain"
bench --mode drain "${backlog[@]}" --rate 105000 --threads 6 "$@"
wait "$live_pid"
echo "== live traffic beside it"
cat "$cluster_dir/live.txt"
