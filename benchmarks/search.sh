#!/usr/bin/env bash
# Times a search of one deep queue: alone, beside the main job, and while its leader is killed.
# usage: benchmarks/search.sh [MESSAGES] [BENCH_OPTION...]     a million take 5 GB of disk
#
# There is one shard, so the main job shares the search's loop. It runs at $RATE (5000), first without the search.
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

messages=${1:-1000000}

search() {
  local label=$1 began=${EPOCHREALTIME/./}
  tideq search "$queue" "${@:2}" --json 2>/dev/null |
    jq -e "(.Messages | length) == 1 and .SearchedCount == $messages + 1" >/dev/null ||
    die "$label: the answer is wrong"
  echo "$label: $(((${EPOCHREALTIME/./} - began) / 1000)) ms"
}

main_job() {
  bench --name "$1" --queues 200 --rate "${RATE:-5000}" --warmup 5s --duration 15s 2>/dev/null | grep -E '^(rate|checks)|send '
}

TIDEQ_DEV_ARGS="--shards 1" start_cluster
bench --mode fill --messages "$messages" --queues 1 --batch 10 "${@:2}" | grep -E '^(rate|checks)'
TIDEQ_ACCESS_KEY=$(jq -r '.[].accessKey' "$cluster_dir"/keys/*)
TIDEQ_SECRET_KEY=$(jq -r '.[].secretKey' "$cluster_dir"/keys/*)
export TIDEQ_ACCESS_KEY TIDEQ_SECRET_KEY
queue=$(tideq queue list | awk 'NR == 2 { print $1 }')
tideq send "$queue" '{"order":"A-1742"}' --attribute order=A-1742 >/dev/null

search "by text" '"order":"A-1742"'
search "by text again" '"order":"A-1742"'
search "by attribute" --attribute order=A-1742

main_job alone
main_job beside &
job=$!
while kill -0 "$job" 2>/dev/null; do search "beside the main job" A-1742; done
wait "$job"

leader=$(tideq status --json | jq '.shards[0].state.leader')
(sleep 2 && kill -KILL "$(node_field "$leader" pid)") &
search "across a failover" A-1742
