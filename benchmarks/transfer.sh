#!/usr/bin/env bash
# Takes a backlog through a file, a queue and another queue, twice. The second time each command is
# killed and run again, and so is a node. At the end each message must be there once.
# usage: benchmarks/transfer.sh [MESSAGES]     200,000 take 5 GB of disk
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

messages=${1:-200000}

timed() {
  local began=${EPOCHREALTIME/./}
  tideq "$@" --yes >/dev/null
  echo "$1 ${4##*/}: $(((${EPOCHREALTIME/./} - began) / 1000)) ms"
}

interrupted() {
  "$root/bin/tideq" --cluster "$cluster_dir" "$@" --yes &
  local command=$!
  sleep 3
  kill -KILL "$(node_field 1 pid)"
  sleep 2
  kill -KILL "$command"
  restart_node 1
  timed "$@"
}

digest() {
  jq -r '.Body[:64]' "$1" | sort | sha256sum
}

start_cluster
bench --mode fill --messages "$messages" --queues 1 --batch 10 | grep -E '^(rate|checks)'
TIDEQ_ACCESS_KEY=$(jq -r '.[].accessKey' "$cluster_dir"/keys/*)
TIDEQ_SECRET_KEY=$(jq -r '.[].secretKey' "$cluster_dir"/keys/*)
export TIDEQ_ACCESS_KEY TIDEQ_SECRET_KEY
export AWS_ACCESS_KEY_ID=$TIDEQ_ACCESS_KEY AWS_SECRET_ACCESS_KEY=$TIDEQ_SECRET_KEY
queue=$(tideq queue list | awk 'NR == 2 { print $1 }')
between=$(tideq queue create between)
between=$(node_field 2 endpoint)/${between#*://*/}
file=$cluster_dir/backlog

sent=
for run in timed interrupted; do
  "$run" export "$queue" --to "$file"
  sent=${sent:-$(digest "$file")}
  "$run" import between --from "$file"
  rm "$file"*
  "$run" import "$queue" --from "$between"
done
timed export "$queue" --to "$file"
[[ $(wc -l <"$file") == "$messages" && $(digest "$file") == "$sent" ]] || die "messages were lost or doubled"
echo "each of $messages messages is there once"
