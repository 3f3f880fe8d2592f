#!/usr/bin/env bash
# Times faults under a fixed load: the slowest call after each fault and each return, and a timeline of the worst.
# usage: benchmarks/stall.sh FAULT[,FAULT...] --rate N [bench options]
#
#   kill     SIGKILL, and a new start          wipe     the same with an empty disk
#   stop     SIGTERM, for each node in turn    second   kill, and another node dies 3 s after the start
#   pause    SIGSTOP and SIGCONT               power    SIGSTOP, then SIGKILL and a new start
#   slow     it runs a tenth of the time       drain    drained and undrained; needs four nodes
#   cut, cut-in, cut-out   its packets are dropped; needs root
#   none     for a fault that something else brings about, such as a slow disk
#
# lib/schedule.sh has the switches for their timing. A victim that falls silent gets no calls from the generator.
# With BYSTANDER=RATE a second generator uses one queue that the victim does not lead. The first cannot show
# that, since calls for stalled shards take all its connections. RESULTS names a folder in which to keep the timelines.
#
# It starts a cluster on this machine, unless CLUSTER names a cluster.json. Then START is the time of the first
# fault in seconds since 1970, 35 s after set-up at the earliest, and each node's machine must run hosts/fault.sh.
set -euo pipefail
if [[ ${1:-} == *cut* && -z ${CLUSTER:-}${TIDEQ_OWN_NETWORK:-} ]]; then
  # A build may need the network.
  "$(dirname "$0")/../bin/tideq" --version >/dev/null
  TIDEQ_OWN_NETWORK=1 exec unshare --net "$0" "$@"
fi
source "$(dirname "$0")/lib/cluster.sh"
source "$root/benchmarks/lib/schedule.sh"
(($# >= 3)) || die "usage: $0 FAULT[,FAULT...] --rate N [bench options]"
faults=$1
shift
schedule "$faults" 0 >/dev/null
warmup=${WARMUP:-30}
helpers=()

finish() {
  local dir
  kill "${helpers[@]}" 2>/dev/null || true
  for dir in "$cluster_dir"/node*/; do
    [[ ! -e $dir/node.pid ]] || cp "$dir/node.pid" "$cluster_dir/restarted-$(basename "$dir").pid"
  done
  stop_cluster
}

start_here() {
  local id
  [[ -z ${TIDEQ_OWN_NETWORK:-} ]] || ip link set lo up
  start_cluster
  START=$((EPOCHSECONDS + ${SET_UP:-30} + warmup + 5))
  for id in $(jq '.nodes[].id' "$cluster_dir/cluster.json"); do
    "$root/benchmarks/hosts/fault.sh" "$faults" "$START" "$(node_field "$id" dir)" "$(node_field "$id" pid)" >&2 &
    helpers+=($!)
  done
}

drain_on_time() {
  local fault victim begin back
  while read -r fault victim begin back _; do
    [[ $fault == drain ]] || continue
    sleep_until "$begin"
    tideq nodes drain "$victim" >&2
    sleep_until "$back"
    tideq nodes undrain "$victim" >&2
  done <"$results/schedule"
}

# Tries one name after another, until the tenant's queue lands on a shard that another node leads.
be_a_bystander() {
  local tries=0 tenant shard leader=$victim options
  sleep_until $((START - 15))
  while ((leader == victim)); do
    options=(--name "bystander$START-$((++tries))" --queues 1 --tenants 1 --threads 1 --rate "$BYSTANDER" --via "$others" --warmup 0s)
    bench "${options[@]}" --duration 1ms >/dev/null 2>&1
    tenant=$(tideq tenant list --json | jq -r ".tenants[].name | select(startswith(\"bystander$START-$tries-\"))")
    shard=$(tideq queue info "$tenant/queue-0" --json | jq '.shards[0]')
    leader=$(tideq status --json | jq ".shards[] | select(.shard == $shard).state.leader")
  done
  bench "${options[@]}" --duration $((end - EPOCHSECONDS))s --timeline "$results/bystander.jsonl" >/dev/null 2>&1
}

trap finish EXIT
if [[ -z ${CLUSTER:-} ]]; then
  start_here
else
  cluster_dir=$(mktemp -d)
  cp "$CLUSTER" "$cluster_dir/cluster.json"
  ln -s "$(realpath -m "$(dirname "$CLUSTER")")" "$cluster_dir/keys"
fi
results=${RESULTS:-$cluster_dir}
mkdir -p "$results"
schedule "$faults" "${START:?must be the time of the first fault}" >"$results/schedule"
jq '.nodes | map({(.endpoint): .id}) | add' "$cluster_dir/cluster.json" >"$results/nodes.json"
end=$(awk 'END { print $5 }' "$results/schedule")
victim=${VICTIM:-1}
others=$(jq -r "[.nodes[].id | select(. != $victim)] | join(\",\")" "$cluster_dir/cluster.json")
for fault in ${faults//,/ }; do
  ! is_silent "$fault" || set -- --via "$others" "$@"
done

drain_on_time &
helpers+=($!)
if [[ -n ${BYSTANDER:-} ]]; then
  be_a_bystander &
  helpers+=($!)
fi
status=0
bench "${main_job[@]}" --start-at "$(date -u -d @$((START - 5 - warmup)) +%FT%TZ)" --warmup "${warmup}s" \
  --duration $((end - START + 5))s --timeline "$results/timeline.jsonl" "$@" 2>"$results/progress" || status=$?
((status == 0)) || tail -n 3 "$results/progress" >&2
python3 "$root/benchmarks/lib/stalls.py" "$results"
exit "$status"
