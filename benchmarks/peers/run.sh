#!/usr/bin/env bash
# One run: starts a fresh cluster on loopback, drives it, stops it and deletes its data. Prints JSON.
# usage: benchmarks/peers/run.sh WORK SYSTEM [driver options]     --help lists the driver's options
# SYSTEM: tideq, nats, nats-sync, rabbit, kafka, kafka-sync, pulsar, pulsar-sync or elasticmq. Logs stay in WORK/logs/SYSTEM.
# $SERVER_SETTINGS holds more lines for a peer's configuration file, with commas between them.
# $SERVER_CORES and $DRIVER_CORES, such as 0-5 and 6-7, keep the servers and the driver apart.
# $DISK_GB bounds what Kafka and Pulsar may keep; the default is 80% of the free disk.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
source "$here/../lib/cluster.sh"

(($# >= 2)) || die "usage: $0 WORK SYSTEM [driver options]"
work=$(realpath -m "$1")
system=$2
shift 2
peer=${system%-sync}
[[ $system =~ ^(tideq|rabbit|elasticmq|(nats|kafka|pulsar)(-sync)?)$ ]] || die "unknown system $system."

java=$JAVA_HOME/bin/java
logs=$work/logs/$system
# What a script in servers/ fills in: the servers' processes, other processes, and driver options.
server_pids=()
helper_pids=()
driver_options=()
more_settings=$(tr , '\n' <<<"${SERVER_SETTINGS:-}")

launch() {
  local name=$1
  shift
  "$@" >"$logs/$name.log" 2>&1 9>&- &
  server_pids+=($!)
}

await_log() {
  local deadline=$((SECONDS + 90))
  until grep -qs "$2" "$logs/$1.log"; do
    ((SECONDS < deadline)) || die "server $1 did not start; see $logs. Has setup.sh been run?"
    sleep 0.1
  done
}

build_driver() {
  local built=$here/target/built
  if ! is_built "$built" || [[ -n $(find "$here/pom.xml" "$here/src" -newer "$built") ]]; then
    rm -rf "$here/target/lib"
    maven -q -Dquick -DskipTests -pl benchmarks/peers -am package >&2
    touch "$built"
  fi
}

# For a system that keeps every message of a run, at 4 KB in three copies.
messages_that_fit() {
  local room_kb=$(($(df --output=avail -k "$data" | tail -n 1) * 8 / 10))
  [[ -z ${DISK_GB:-} ]] || room_kb=$((DISK_GB << 20))
  echo $((room_kb / 13 < 20000000 ? room_kb / 13 : 20000000))
}

# What this shell starts from now on runs on those cores.
move_to() {
  [[ -z $1 ]] || taskset -cp "$1" $$ >/dev/null
}

clean_up() {
  if [[ $peer == tideq ]]; then
    stop_cluster
  else
    exec 2>/dev/null # The shell would report each kill.
    kill -KILL "${server_pids[@]}" "${helper_pids[@]}" || true
    wait
  fi
  rm -rf "$data"
}

# The peers' ports are fixed, and two runs at once would spoil each other's figures.
mkdir -p "$logs"
exec 9>"$work/lock"
flock 9
build_driver
data=$(mktemp -d "$work/data.XXXXXX")
trap clean_up EXIT
rm -f "$logs"/*.log
cd "$data"
move_to "${SERVER_CORES:-}"
# shellcheck source=/dev/null
source "$here/servers/$peer.sh"

move_to "${DRIVER_CORES:-}"
"$java" "${java_options[@]}" -Xms6g -Xmx6g -XX:+UseTransparentHugePages -XX:+UseParallelGC \
  -Dio.netty.leakDetection.level=disabled -Dorg.slf4j.simpleLogger.defaultLogLevel=error \
  -cp "$here/target/*:$here/target/lib/*" com.tidewell.tideq.peers.PeerBench \
  --peer "$peer" --pids "$(tr ' ' , <<<"${server_pids[*]}")" "${driver_options[@]}" "$@" 9>&-
