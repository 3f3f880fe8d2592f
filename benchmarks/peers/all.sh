#!/usr/bin/env bash
# Runs every system with the same bodies, queues and durations, and prints a Markdown table.
# usage: benchmarks/peers/all.sh WORK [driver options]     such as --queues 1 --phases saturate,half,kill
# $ROWS is a pattern that picks rows by name. Each run's JSON is kept in WORK/results.jsonl.
set -euo pipefail
here=$(dirname "$0")

(($# >= 1)) || { echo "usage: $0 WORK [driver options]" >&2 && exit 2; }
work=$1
shift
common=("$@")
results=$work/results.jsonl

# row NAME SYSTEM [that system's tuning]. A run that fails is listed as such.
row() {
  local name=$1 result
  shift
  [[ $name =~ ${ROWS:-.} ]] || return 0
  echo "== $name" >&2
  result=$("$here/run.sh" "$work" "$@" "${common[@]}") || result='{}'
  jq -c --arg name "$name" --arg arguments "$* ${common[*]}" '{$name, $arguments} + .' <<<"$result" >>"$results"
}

mkdir -p "$work"
: >"$results"
row "Tideq, single calls" tideq --window 2048 --senders 1024 --receivers 2048
row "Tideq, batches of 10" tideq --batch 10 --window 8192 --senders 512 --receivers 1024
row "NATS, fsync" nats-sync --window 1024
row "NATS, default" nats
row "NATS + KV, fsync" nats-sync --kv --streams 12 --window 2048
row "NATS + KV, default" nats --kv --streams 6 --window 16384
row "RabbitMQ quorum queues" rabbit --window 16384
row "Kafka, fsync" kafka-sync --window 65536 --producers 12
row "Kafka, default" kafka --window 32768
row "ElasticMQ, single calls" elasticmq --window 2048
row "ElasticMQ, batches of 10" elasticmq --batch 10
jq -rs -f "$here/table.jq" "$results"
