#!/usr/bin/env bash
# Goodput at three times capacity, and a quiet tenant's latency beside floods of ten times capacity:
# by one tenant, by several, and just after a node has been paused.
# usage: benchmarks/flood.sh
#
# The three nodes get one loop and few cores each, so that a generator can outrun them.
#
#   NODE_CPUS    each node's cores ("0 1 2"; "0,1 2,3 4,5" gives each two)
#   LOAD_CPUS    the generators' cores, as taskset takes them (all from the fourth on)
#   DURATION     the seconds measured in each step (15)
#   QUIET_RATE   the quiet tenant's messages a second (200)
#   QUIET_VIA    the nodes that it calls (1,2,3)
#   FLOODERS     how many tenants flood at once in the second flood (4)
#   CONNECTIONS  the most that the flood opens (6000)
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"
read -ra node_cpus <<<"${NODE_CPUS:-0 1 2}"
duration=${DURATION:-15}
warmup=8

load() {
  taskset -c "${LOAD_CPUS:-3-$(($(nproc) - 1))}" "$root/bin/tideq" --cluster "$cluster_dir/cluster.json" \
    bench --keys-dir "$cluster_dir/keys" --json --tenants "${tenants:-1}" --queues 20 --duration "${duration}s" "$@" \
    2>>"$cluster_dir/bench.log"
}

# usage: flood TIMES_CAPACITY [bench options]
flood() {
  load --name "flood${tenants:-}" --threads 4 --rate "$(($1 * capacity))" --connections "${CONNECTIONS:-6000}" "${@:2}"
}

# usage: quiet WARMUP_SECONDS
quiet() {
  load --name quiet --threads 1 --rate "${QUIET_RATE:-200}" --via "${QUIET_VIA:-1,2,3}" --warmup "$1s"
}

show() {
  jq -r --arg step "$1" --argjson capacity "$capacity" '"\($step): \(.messagesPerSecond) messages/s'`
    `' (\(100 * .messagesPerSecond / $capacity | round)% of capacity), send p50 \(.sendMillis.p50) ms,'`
    `' p99 \(.sendMillis.p99) ms, p99.9 \(.sendMillis.p999) ms, failed attempts \(.failedAttempts)"'
}

TIDEQ_JAVA_OPTS="-XX:ActiveProcessorCount=2 ${TIDEQ_JAVA_OPTS:-}" start_cluster
# Compiled code first: on one core the compiler would take minutes to catch up.
load --name flood --threads 4 --warmup "${warmup}s" >/dev/null
index=0
for pid in $(node_pids); do
  taskset -apc "${node_cpus[index++]}" "$pid" >/dev/null
done

closed=$(load --name flood --threads 4 --warmup "${warmup}s" --window 512)
capacity=$(jq .messagesPerSecond <<<"$closed")
show "closed loop" <<<"$closed"
flood 3 --warmup "${warmup}s" | show "3 times capacity"
# Syncs stall some ten seconds after a heavy load has ended, which would flatter the comparison.
quiet 25 | show "quiet tenant alone"

# Calls are under way, so the other nodes notice.
pause_a_node() {
  local pid
  pid=$(node_field 2 pid)
  sleep 2
  kill -STOP "$pid"
  sleep 2
  kill -CONT "$pid"
}

# usage: quiet_beside_flood TITLE TENANTS [FAULT]
# The flood starts before the quiet tenant's measurement, and ends after it.
quiet_beside_flood() {
  tenants=$2 duration=$((duration + warmup + 5)) flood 10 --zipf 0 --warmup 4s >"$cluster_dir/flood.json" &
  local flood_pid=$!
  "${3:-true}"
  quiet "$warmup" | show "quiet tenant beside $1"
  wait "$flood_pid"
  show "$1" <"$cluster_dir/flood.json"
}

quiet_beside_flood "one flooder" 1
quiet_beside_flood "${FLOODERS:-4} flooders" "${FLOODERS:-4}"
quiet_beside_flood "one flooder, after a pause" 1 pause_a_node
