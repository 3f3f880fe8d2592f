#!/usr/bin/env bash
# Kills, pauses or cuts off a node under load on a fresh cluster. Read "longest stall" in the result.
# usage: benchmarks/stall.sh kill|pause|cut|restart --rate N [bench options]
#
# The fault hits node $VICTIM (1) when measuring has run for $FAULT_AT (5) seconds. A killed node stays
# dead. A paused one wakes after $PAUSE_FOR (5) seconds and catches up. It gets no calls from the
# generator, as they would measure only the client's timeout. A restarted one is killed, and started
# again after $PAUSE_FOR seconds. Its lag is then printed until no group's is above $CAUGHT_UP (2000).
#
# "cut" is like "pause", but the node runs on and its packets are dropped. That needs root, and takes
# place in a network namespace of its own.
#
# With BYSTANDER=RATE, a second generator uses one queue that the victim does not lead, and its lines
# are printed too. The first generator cannot show that: calls for stalled shards take all its connections.
set -euo pipefail
if [[ ${1:-} == cut && -z ${TIDEQ_OWN_NETWORK:-} ]]; then
  TIDEQ_OWN_NETWORK=1 exec unshare --net "$0" "$@"
fi
source "$(dirname "$0")/lib/cluster.sh"

fault=${1:-}
[[ $fault =~ ^(kill|pause|cut|restart)$ ]] ||
  die "usage: $0 kill|pause|cut|restart --rate N [bench options]"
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

# Rules for loopback take effect only if they come before the look-up of local addresses.
set_up_network() {
  ip link set lo up
  ip rule add pref 10 lookup local
  ip rule del pref 0
}

# The victim's ports, and its connections both ways. Its end of one that it dialled is not enough:
# other connections may use the same port.
list_flows() {
  ss -Htanp | awk "/pid=$victim_pid,/"' {
    sub(/.*:/, "", $4); sub(/.*:/, "", $5)
    if ($1 == "LISTEN") print "sport " $4 "\ndport " $4
    else print "sport " $4 " dport " $5 "\nsport " $5 " dport " $4
  }'
}

# usage: cut_rules add|del
cut_rules() {
  printf "rule $1 pref 1 ipproto tcp %s blackhole\n" "${victim_flows[@]}" | ip -batch -
}

bring_back() {
  sleep "${PAUSE_FOR:-5}"
  echo "node $victim returns" >&2
  case $fault in
    pause) kill -CONT "$victim_pid" ;;
    cut) cut_rules del ;;
    *) restart_node "$victim" ;;
  esac
  watch_catch_up
}

inject() {
  echo "$fault node $victim" >&2
  case $fault in
    pause) kill -STOP "$victim_pid" ;;
    cut)
      mapfile -t victim_flows < <(list_flows)
      cut_rules add
      ;;
    *) kill -KILL "$victim_pid" ;;
  esac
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

# Tries one name after another, until the tenant's queue lands on a shard that another node leads.
start_bystander() {
  local tries=0 tenant shard leader=$victim options
  while ((leader == victim)); do
    options=(--name "bystander$((++tries))" --queues 1 --tenants 1 --threads 1 --rate "$BYSTANDER" --via "$others")
    bench "${options[@]}" --warmup 0s --duration 1s >/dev/null 2>&1
    tenant=$(tideq tenant list --json | jq -r ".tenants[].name | select(startswith(\"bystander$tries-\"))")
    shard=$(tideq queue info "$tenant/queue-0" --json | jq '.shards[0]')
    leader=$(tideq status --json | jq ".shards[] | select(.shard == $shard).state.leader")
  done
  "$root/bin/tideq" --cluster "$cluster_dir/cluster.json" bench --keys-dir "$cluster_dir/keys" "${options[@]}" \
    --warmup 0s --duration 3600s 2> >(sed -u 's/^run /bystander/' >&2) &
  bystander_pid=$!
  trap 'kill "$bystander_pid"; stop_cluster' EXIT
}

[[ $fault != cut ]] || set_up_network
start_cluster
victim_pid=$(node_field "$victim" pid) || die "there is no node $victim."
others=$(jq -r "[.nodes[].id | select(. != $victim)] | join(\",\")" "$cluster_dir/cluster.json")
[[ $fault == kill || $fault == restart ]] || set -- --via "$others" "$@"
[[ -z ${BYSTANDER:-} ]] || start_bystander
{ bench "${main_job[@]}" "$@" 2>&1 >&3 | inject_on_cue; } 3>&1
