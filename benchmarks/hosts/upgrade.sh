#!/usr/bin/env bash
# Restarts this host's nodes on another build, one after another, each only once the cluster can spare it.
# Run it on one host at a time, or with three zones on all hosts of one zone. It prints a line of JSON a node.
# A node's new pid goes to NODE_DIR/node.pid, and its output to NODE_DIR/node.log.
# usage: benchmarks/hosts/upgrade.sh CLUSTER_JSON NEW_BUILD/bin/tideq NODE_DIR:PID...
set -euo pipefail
(($# >= 3)) || { sed -n 's/^# usage/usage/p' "$0" >&2; exit 2; }
cluster=$1 tideq=$2
shift 2
patience_seconds=${PATIENCE_SECONDS:-300}

fail() {
  echo "upgrade.sh: $*" >&2
  exit 1
}

# usage: await WHAT COMMAND...; prints the milliseconds that it took
await() {
  local what=$1 start_millis deadline=$((SECONDS + patience_seconds))
  start_millis=$(date +%s%3N)
  shift
  until "$@" >/dev/null; do
    ((SECONDS < deadline)) || fail "gave up waiting until $what"
    sleep 0.1
  done
  echo $(($(date +%s%3N) - start_millis))
}

# A process whose parent has not collected it is gone too.
has_ended() {
  [[ $(ps -o stat= -p "$1") =~ ^(Z|$) ]]
}

is_ready() {
  local dir=$1 endpoint=$2
  ! has_ended "$(<"$dir/node.pid")" || fail "the new build has stopped; see $dir/node.log"
  curl --silent --fail --max-time 2 --noproxy '*' --cacert "$dir/tls/ca.pem" "$endpoint/health/ready"
}

# Whatever can be found wrong is found before a node is stopped.
"$tideq" --version >/dev/null
for node in "$@"; do
  [[ -f ${node%:*}/node.yaml ]] || fail "${node%:*} is not a node's directory"
  [[ $(ps -ww -o args= -p "${node##*:}") == *" node --dir"*"$(basename "${node%:*}")" ]] ||
    fail "process ${node##*:} is not the node of ${node%:*}"
done

for node in "$@"; do
  dir=${node%:*} pid=${node##*:}
  id=$(sed -n 's/^id: *//p' "$dir/node.yaml")
  endpoint=$(jq -er ".nodes[] | select(.id == $id).endpoint" "$cluster")

  wait_millis=$(await "node $id can stop" "$tideq" --cluster "$cluster" nodes can-stop "$id")
  kill -TERM "$pid"
  stop_millis=$(await "node $id has stopped" has_ended "$pid")
  nohup "$tideq" node --dir "$dir" >>"$dir/node.log" 2>&1 </dev/null &
  echo $! >"$dir/node.pid"
  start_millis=$(await "node $id is ready" is_ready "$dir" "$endpoint")
  echo "{\"node\": $id, \"pid\": $!, \"waitMillis\": $wait_millis, \"stopMillis\": $stop_millis, \"startMillis\": $start_millis}"
done
