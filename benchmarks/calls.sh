#!/usr/bin/env bash
# Times each kind of call at three body sizes, on some data and on ten times as much.
# usage: benchmarks/calls.sh [bench options]     prints each call's p50 / max in milliseconds
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

# usage: time_calls BODY_BYTES MESSAGES QUEUES [bench options]
time_calls() {
  start_cluster
  bench --mode calls --size "$1" --messages "$2" --queues "$3" --tenants 10 --body random --json "${@:4}" 2>/dev/null |
    jq -r --arg title "$1 B, $2 messages, $3 queues" \
      '"== \($title)", (.millis | to_entries[] | "\(.key) \(.value.p50) / \(.value.max)")'
  stop_cluster
}

for times in 1 10; do
  time_calls 100 $((200000 * times)) $((6000 * times)) --batch 10 "$@"
  time_calls 4096 $((15000 * times)) $((100 * times)) --batch 10 "$@"
  time_calls $((1 << 20)) $((60 * times)) "$times" --tenants 1 --window 16 --samples 50 "$@"
done
