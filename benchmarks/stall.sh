#!/usr/bin/env bash
# Kills or pauses a node under load on a fresh cluster. Read "longest stall" in the result.
# usage: benchmarks/stall.sh kill|pause --rate N [bench options]
#
# The fault hits node $VICTIM (1) when measuring has run for $FAULT_AT (5) seconds. A killed node stays
# dead. A paused one wakes after $PAUSE_FOR (5) seconds and catches up. It gets no calls from the
# generator, as they would measure only the client's timeout.
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

fault=${1:-}
[[ $fault == kill || $fault == pause ]] || die "usage: $0 kill|pause --rate N [bench options]"
shift
victim=${VICTIM:-1}

inject() {
  echo "$fault node $victim" >&2
  if [[ $fault == kill ]]; then
    kill -KILL "$victim_pid"
  else
    kill -STOP "$victim_pid"
    (sleep "${PAUSE_FOR:-5}" && kill -CONT "$victim_pid" && echo "resume node $victim" >&2) &
  fi
}

# Passes the generator's progress on. It writes a line a second, which begins "run" while it measures.
inject_on_cue() {
  local line seconds=0
  while IFS= read -r line; do
    echo "$line" >&2
    if [[ $line == run* ]] && ((++seconds == ${FAULT_AT:-5})); then
      inject
    fi
  done
  wait
  ((seconds >= ${FAULT_AT:-5})) || die "the run ended before the fault."
}

start_cluster
victim_pid=$(jq -e ".nodes[] | select(.id == $victim).pid" "$cluster_dir/cluster.json") || die "there is no node $victim."
if [[ $fault == pause ]]; then
  set -- --via "$(jq -r "[.nodes[].id | select(. != $victim)] | join(\",\")" "$cluster_dir/cluster.json")" "$@"
fi
{ bench "${main_job[@]}" "$@" 2>&1 >&3 | inject_on_cue; } 3>&1
