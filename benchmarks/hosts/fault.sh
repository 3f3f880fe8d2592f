#!/usr/bin/env bash
# Does one node's part in the faults of benchmarks/stall.sh, and prints each step with its time.
# A node that it starts again has its pid in NODE_DIR/node.pid, and its output in NODE_DIR/node.log.
# usage: benchmarks/hosts/fault.sh FAULT[,FAULT...] START NODE_DIR PID
set -euo pipefail
source "$(dirname "$0")/../../bin/lib/common.sh"
source "$root/benchmarks/lib/schedule.sh"
(($# == 4)) || die "usage: $0 FAULT[,FAULT...] START NODE_DIR PID"
dir=$3 pid=$4
id=$(sed -n 's/^id: *//p' "$dir/node.yaml")
port=$(sed -n 's/^clientListen:.*:\([0-9]*\).*/\1/p' "$dir/node.yaml")
plan=$(schedule "$1" "$2")

say() {
  echo "${EPOCHREALTIME%???} node $id $*"
}

# A process whose parent has not collected it is gone too.
await_end() {
  until [[ $(ps -o stat= -p "$pid") =~ ^(Z|$) ]]; do sleep 0.02; done
}

kill_node() {
  say "is killed"
  kill -KILL "$pid"
  await_end
}

is_ready() {
  local scheme
  for scheme in http https; do
    curl --silent --fail --max-time 1 --noproxy '*' --cacert "$dir/tls/ca.pem" --output /dev/null \
      "$scheme://127.0.0.1:$port/health/ready" && return
  done
  return 1
}

# usage: start_node DEADLINE
start_node() {
  local began=$SECONDS
  say "starts"
  nohup "${TIDEQ:-$root/bin/tideq}" node --dir "$dir" >>"$dir/node.log" 2>&1 </dev/null &
  pid=$!
  disown
  echo "$pid" >"$dir/node.pid"
  until is_ready; do
    ((EPOCHSECONDS < $1 - 1)) || { say "is not ready after $((SECONDS - began)) s" && return; }
    sleep 0.25
  done
  say "is ready after $((SECONDS - began)) s"
}

# The node's ports and connections. Its end of one that it dialled is not enough: others may use the same port.
# A port that it listens on tells no direction, since peers on other machines have the same.
# usage: list_flows cut|cut-in|cut-out
list_flows() {
  ss -Htanp | awk -v fault="$1" "/pid=$pid,/"' {
    sub(/.*:/, "", $4); sub(/.*:/, "", $5)
    if ($1 == "LISTEN" && fault == "cut") print "sport " $4 "\ndport " $4
    if ($1 != "LISTEN" && fault != "cut-in") print "sport " $4 " dport " $5
    if ($1 != "LISTEN" && fault != "cut-out") print "sport " $5 " dport " $4
  }'
}

# Rules take effect for incoming packets only if they come before the look-up of local addresses.
# usage: cut_off cut|cut-in|cut-out UNTIL
cut_off() {
  mapfile -t flows < <(list_flows "$1")
  ip rule add pref 10 lookup local
  ip rule del pref 0
  trap reconnect EXIT
  say "is cut off"
  printf "rule add pref 1 ipproto tcp %s blackhole\n" "${flows[@]}" | ip -batch -
  sleep_until "$2"
  reconnect
}

reconnect() {
  trap - EXIT
  printf "rule del pref 1 ipproto tcp %s blackhole\n" "${flows[@]}" | ip -force -batch -
  ip rule add pref 0 lookup local
  ip rule del pref 10
  say "is reconnected"
}

# It runs for 5 ms in every 50. A read that times out is a sleep that starts no process.
slow_until() {
  local idle
  exec {idle}<> <(:)
  say "is slowed"
  while ((EPOCHSECONDS < $1)); do
    kill -STOP "$pid"
    read -rt 0.045 -u "$idle" || true
    kill -CONT "$pid"
    read -rt 0.005 -u "$idle" || true
  done
  exec {idle}>&-
  say "runs at full speed"
}

# usage: suffer FAULT RETURN END
suffer() {
  case $1 in
    kill | second) kill_node ;;
    wipe) kill_node && rm -r "$dir/data" && mkdir "$dir/data" ;;
    stop) say "is told to stop" && kill -TERM "$pid" && await_end && say "has stopped" ;;
    pause | power) say "is paused" && kill -STOP "$pid" ;;
    cut*) cut_off "$1" "$2" ;;
    slow) slow_until "$2" ;;
  esac
  sleep_until "$2"
  case $1 in
    kill | second | wipe | stop) start_node "$3" ;;
    power) kill_node && start_node "$3" ;;
    pause) kill -CONT "$pid" && say "is resumed" ;;
  esac
}

while read -r -u 4 fault victim begin back end; do
  if ((id == victim)); then
    sleep_until "$begin"
    suffer "$fault" "$back" "$end"
  elif [[ $fault == second ]] && ((id == victim % 3 + 1)); then
    sleep_until $((back + ${SECOND_AFTER:-3}))
    suffer kill $((back + 15)) "$end"
  fi
done 4<<<"$plan"
