#!/usr/bin/env bash
# One node with a deep backlog of 64-byte messages: its memory, restarts, counts, purges and main job.
# usage: benchmarks/deep.sh MESSAGES     each takes about 200 bytes of disk
#
# The fill runs flat out, with the memory that so large a dedup window needs. The node then gets its default
# memory back, and is measured once the window is down to that of 200,000 sends a second. The main job
# runs at $RATE (30000).
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"
source "$(dirname "$0")/lib/usage.sh"

# Calls the deepest queue, prints the answer and the time, and fails unless the call succeeds.
# usage: call_deepest ACTION [JSON members]
call_deepest() {
  local key endpoint url
  key=$(jq -r '."0" | "\(.accessKey):\(.secretKey)"' "$cluster_dir"/keys/backlog-*.json)
  endpoint=$(node_field 1 endpoint)
  sqs() {
    curl -sf --aws-sigv4 aws:amz:us-east-1:sqs --user "$key" -H 'Content-Type: application/x-amz-json-1.0' \
      -H "X-Amz-Target: AmazonSQS.$1" -d "$2" "${@:3}" "$endpoint/"
  }
  url=$(sqs GetQueueUrl '{"QueueName": "queue-0"}' | jq -er .QueueUrl) || return
  sqs "$1" "{\"QueueUrl\": \"$url\"${2:+, $2}}" -w " $1 took %{time_total} s\n"
}

count_deepest() {
  call_deepest GetQueueAttributes '"AttributeNames": ["ApproximateNumberOfMessages"]'
}

# usage: restart [SIGNAL]
restart() {
  local pid
  pid=$(node_pids)
  kill "-${1:-KILL}" "$pid"
  while [[ -n $(ls "/proc/$pid/fd" 2>/dev/null) ]]; do sleep 0.02; done
  restart_node 1
  until curl -sf -o /dev/null "$(node_field 1 endpoint)/health/ready"; do
    kill -0 "$(node_pids)" || die "the node did not start."
    sleep 0.1
  done
}

kill_and_time_restart() {
  local began_ms
  began_ms=$(date +%s%3N)
  restart
  until call_deepest ReceiveMessage '"VisibilityTimeout": 0' | grep -q ReceiptHandle; do sleep 0.1; done
  echo "ready and receiving $(($(date +%s%3N) - began_ms)) ms after SIGKILL"
}

main_job_on() {
  for _ in 1 2; do
    bench "${main_job[@]}" --rate "${RATE:-30000}" --warmup 20s --duration 20s --json 2>/dev/null |
      jq -c --arg node "$1" '{$node, messagesPerSecond, serverCpu, sendMillis}'
  done
  show_memory
}

show_memory() {
  local pid
  pid=$(node_pids)
  echo "resident: $(resident_mb "$pid") MB, at most $(peak_resident_mb "$pid") MB"
}

(($# == 1)) || die "usage: $0 MESSAGES"
export TIDEQ_DEV_ARGS="--nodes 1"
start_cluster
settings=$(node_field 1 dir)/node.yaml
cp "$settings" "$cluster_dir/default.yaml"
sed -i '/^memoryMb/d; $a memoryMb: 16384' "$settings"
restart
fill_began=$SECONDS
bench --mode fill --messages "$1" "${main_job[@]}" --batch 10 --size 64 --body random --window 16384 | grep -E '^(rate|checks)'
settled=$((SECONDS + 315 - 63000000 * (SECONDS - fill_began) / $1))
echo "stored: $(stored_mb) MB"
cp "$cluster_dir/default.yaml" "$settings"
kill_and_time_restart

(
  cluster_dir=
  trap stop_cluster EXIT
  TIDEQ_PORT=$((${TIDEQ_PORT:-19324} + 1)) start_cluster
  main_job_on empty
)
# Until an orderly stop, the heap may still grow to the size that it had in the fill.
restart TERM
echo "heap: at most $(<"$(node_field 1 dir)/heap-mb") MB"
while ((SECONDS < settled)); do sleep 1; done
kill_and_time_restart
main_job_on deep
count_deepest
call_deepest PurgeQueue
count_deepest
