#!/usr/bin/env bash
# Kills or pauses a node under load on a fresh cluster. Read "longest stall" in the result.
# usage: benchmarks/stall.sh kill|pause|restart --rate N [bench options]
#
# The fault hits node $VICTIM (1) when measuring has run for $FAULT_AT (5) seconds. A killed node stays
# dead. A paused one wakes after $PAUSE_FOR (5) seconds and catches up. It gets no calls from the
# generator, as they would measure only the client's timeout. A restarted one is killed, and started
# again after $PAUSE_FOR seconds. Its lag is then printed until no group's is above $CAUGHT_UP (2000).
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

fault=${1:-}
[[ $fault == kill || $fault == pause || $fault == restart ]] ||
  die "usage: $0 kill|pause|restart --rate N [bench options]"
shift
victim=${VICTIM:-1}

# A replica that has not answered its leader yet has no meaningful lag, so the node must be up.
watch_catch_up() {
  local lag began=$SECONDS
  until [[ -e $cluster_dir/load-ended ]]; do
    lag=$(tideq status --json | jq --argjson node "$victim" 'select(.nodes[] | select(.id == $node).up)
      | [.shards[] | .stream, .state | .replicas[] | select(.node == $node).lag] | max') || true
    echo "node $victim after $((SECONDS - began)) s: longest lag ${lag:-unknown}" >&2
    if [[ -n $lag ]] && ((lag <= ${CAUGHT_UP:-2000})); then
      echo "node $victim caught up in $((SECONDS - began)) s" >&2
      return
    fi
    sleep 1
  done
  echo "node $victim did not catch up under load" >&2
}

bring_back() {
  sleep "${PAUSE_FOR:-5}"
  echo "node $victim returns" >&2
  if [[ $fault == pause ]]; then
    kill -CONT "$victim_pid"
  else
    restart_node "$victim"
  fi
  watch_catch_up
}

inject() {
  echo "$fault node $victim" >&2
  if [[ $fault == pause ]]; then
    kill -STOP "$victim_pid"
  else
    kill -KILL "$victim_pid"
  fi
  [[ $fault == kill ]] || bring_back &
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
  touch "$cluster_dir/load-ended"
  wait
  ((seconds >= ${FAULT_AT:-5})) || die "the run ended before the fault."
}

start_cluster
victim_pid=$(node_field "$victim" pid) || die "there is no node $victim."
if [[ $fault == pause ]]; then
  set -- --via "$(jq -r "[.nodes[].id | select(. != $victim)] | join(\",\")" "$cluster_dir/cluster.json")" "$@"
fi
{ bench "${main_job[@]}" "$@" 2>&1 >&3 | inject_on_cue; } 3>&1
