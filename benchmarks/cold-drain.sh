#!/usr/bin/env bash
# Drains a backlog from the disk in batches, beside live traffic.
# usage: benchmarks/cold-drain.sh [options for the drain]     --rate 0 drains as fast as it can
#
#   MESSAGES   the backlog, of 4 KB each on 1,000 queues (2800000, which takes 36 GB)
#   LIVE_RATE  the live traffic's messages a second (10000)
#   DURATION   the seconds for which that is measured, which the drain should outlast (15)
#
# The drain starts during the live traffic's warm-up. The p99 of each second shows what its start costs.
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

backlog=(--messages "${MESSAGES:-2800000}" --queues 1000 --batch 10 --body random)
summary='"\(.messagesPerSecond) messages/s, \(.serverCpu.cores) server cores, send \(.sendMillis), to receive \(.sendToReceiveMillis)"'

live() {
  bench --queues 1000 --rate "${LIVE_RATE:-10000}" --warmup 14s --duration "${DURATION:-15}s" --threads 4 --json \
    2>"$cluster_dir/progress.txt" | jq -r "$summary"
  echo "send p99 by second: $(sed -n 's/.*p99 send *\([0-9.]*\) ms.*/\1/p' "$cluster_dir/progress.txt" | xargs)"
}

start_cluster
bench --mode fill "${backlog[@]}" >/dev/null
# The compiler must have seen receives and deletes in batches too.
bench --queues 1000 --batch 10 --size 100 --warmup 1s --duration 8s >/dev/null 2>&1
echo "== live traffic alone"
live

# Drops only these files from the page cache.
find "$cluster_dir"/node*/data -type f -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true
live >"$cluster_dir/live.txt" &
live_pid=$!
sleep 7
echo "== the drain"
bench --mode drain "${backlog[@]}" --rate 105000 --window 2048 --threads 6 --json "$@" |
  jq -r '"\(.messagesPerSecond) messages/s for \(.seconds) s"'
wait "$live_pid"
echo "== live traffic beside it"
cat "$cluster_dir/live.txt"
