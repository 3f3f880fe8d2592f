#!/usr/bin/env bash
# Runs the systems in turn, $ROUNDS (3) times, with the same bodies and queues. Then kills a server of each once, and
# prints a Markdown table. That takes about 45 minutes.
# usage: benchmarks/peers/all.sh WORK [driver options]     run.sh says how to choose cores and bound the disk
# $ROWS is a pattern that picks rows by name. Each run's JSON is kept in WORK/results.jsonl.
set -euo pipefail
here=$(dirname "$0")

(($# >= 1)) || { echo "usage: $0 WORK [driver options]" >&2 && exit 2; }
work=$1
shift
overrides=("$@")
results=$work/results.jsonl

# A run that fails gives an empty result, and is listed as such.
run() {
  local phases=$1 name=$2 system=$3 result
  shift 3
  [[ $name =~ ${ROWS:-.} ]] || return 0
  echo "== $name: $phases, after $SECONDS s" >&2
  set -- "$system" --phases "$phases" --rate 3000 --warmup 10 --duration 15 "$@" "${overrides[@]}"
  result=$("$here/run.sh" "$work" "$@") || result='{}'
  jq -c --arg name "$name" --arg arguments "$*" '{$name, $arguments} + .' <<<"$result" >>"$results"
}

# The light load lets a JVM compile its code, without filling the disk.
measure() {
  run half,half,saturate "$@"
}

kill_one() {
  run kill "$@"
}

tideq=("Tideq, single calls" tideq --window 2048 --senders 1024 --receivers 2048)
pulsar=("Pulsar, unbatched" pulsar-sync --window 2048 --links 1 --linger 0)
kafka=("Kafka, flushing" kafka-sync --window 131072 --producers 6 --consumers 12 --linger 100)
rabbit=("RabbitMQ quorum queues" rabbit --window 16384)

mkdir -p "$work"
: >"$results"
for ((round = 0; round < ${ROUNDS:-3}; round++)); do
  measure "${tideq[@]}"
  measure "Pulsar, batching" pulsar-sync --window 131072 --links 1 --linger 1000
  measure "${kafka[@]}"
  measure "${rabbit[@]}"
  measure "Tideq, batches of 10" tideq --batch 10 --window 4096 --senders 256 --receivers 1024
  measure "${pulsar[@]}"
  # This design's cursors are not replicated, so it does not come through a kill.
  measure "NATS + KV, syncing" nats-sync --kv --streams 6 --window 8192
  # It fills the disk fastest, so it is measured sooner.
  run half,half,half,saturate "Kafka, default" kafka --window 65536 --producers 2 --consumers 4 --linger 100 \
    --warmup 7 --duration 10
done
kill_one "${tideq[@]}"
kill_one "${pulsar[@]}"
kill_one "${kafka[@]}"
kill_one "${rabbit[@]}"
jq -rs -f "$here/table.jq" "$results"
