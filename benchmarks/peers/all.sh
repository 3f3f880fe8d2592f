#!/usr/bin/env bash
# Runs every system with the same bodies, queues and durations, and prints a Markdown table: the highest
# rate, latency at half of it, the stall after a kill, and the highest rate of one queue.
# usage: benchmarks/peers/all.sh WORK [driver options]     such as --warmup 20 --duration 10
# $ROWS is a pattern that picks rows by name. Each row's JSON is kept in WORK/results.jsonl.
set -euo pipefail
here=$(dirname "$0")

(($# >= 1)) || { echo "usage: $0 WORK [driver options]" >&2 && exit 2; }
work=$1
shift
common=("$@")
results=$work/results.jsonl

# A run that fails gives an empty result, and is listed as such.
run() {
  "$here/run.sh" "$work" "$@" "${common[@]}" || echo '{}'
}

# usage: row NAME EXTRAS SYSTEM [that system's tuning]
# EXTRAS may name kill, fresh-kill (half load and the kill on a cluster of their own) and one-queue.
row() {
  local name=$1 extras=" $2 " phases=saturate,half main killed='{}' one=null rate
  shift 2
  [[ $name =~ ${ROWS:-.} ]] || return 0
  echo "== $name, after $SECONDS s" >&2
  [[ $extras != *" kill "* ]] || phases+=,kill
  [[ $extras != *" fresh-kill "* ]] || phases=saturate
  main=$(run "$@" --phases "$phases")
  rate=$(jq '(.saturate.usage.messagesPerSecond // 0) / 2 | floor' <<<"$main")
  if [[ $extras == *" fresh-kill "* ]] && ((rate > 0)); then
    killed=$(run "$@" --phases half,kill --rate "$rate")
  fi
  [[ $extras != *" one-queue "* ]] || one=$(run "$@" --phases saturate --queues 1)
  jq -c --arg name "$name" --arg arguments "$* ${common[*]}" --argjson killed "$killed" --argjson oneQueue "$one" \
    '{$name, $arguments, $oneQueue} + . + ($killed | if .kill then {half, kill} else {} end)' <<<"$main" >>"$results"
}

mkdir -p "$work"
: >"$results"
row "Tideq, single calls" "kill one-queue" tideq --window 2048 --senders 1024 --receivers 2048
row "Tideq, batches of 10" "kill one-queue" tideq --batch 10 --window 8192 --senders 512 --receivers 1024 --max-messages 30000000
# Kafka deletes nothing, so one cluster would fill the disk before its later phases.
row "Kafka, default" "fresh-kill one-queue" kafka --window 65536 --producers 8 --consumers 16 --linger 20
row "Kafka, fsync" "kill one-queue" kafka-sync --window 262144 --producers 24 --consumers 24 --linger 100
row "RabbitMQ quorum queues" "kill one-queue" rabbit --window 16384
row "NATS, fsync" "kill one-queue" nats-sync --window 1024
row "NATS, default" "kill one-queue" nats --streams 60 --window 16384
# This design's cursors are not replicated, so it does not come through a kill.
row "NATS + KV, fsync" "" nats-sync --kv --streams 6 --window 8192
row "NATS + KV, default" "" nats --kv --streams 6 --window 16384
row "ElasticMQ, single calls" "" elasticmq --window 2048
row "ElasticMQ, batches of 10" one-queue elasticmq --batch 10
jq -rs -f "$here/table.jq" "$results"
