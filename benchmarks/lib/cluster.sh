# shellcheck shell=bash
# A throw-away Tideq cluster for the scripts in benchmarks/. It is stopped and deleted on exit.
#
#   TIDEQ_PORT      the first client port (19324); peer ports are 1000 higher
#   TIDEQ_DEV_ARGS  more options for `tideq dev`, such as "--nodes 5"
#   TIDEQ_SERVER    another build's launcher, to time its nodes under this build's generator
#   TMPDIR          where the data goes, and so which disk is measured
#   TIDEQ_LOGS      a folder to copy the nodes' logs to before they are deleted

source "$(dirname "${BASH_SOURCE[0]}")/../../bin/lib/common.sh"
command -v jq >/dev/null || die "the benchmark scripts need jq (apt-get install jq)."

# Options given later override these. There is a tenant for every 20 queues.
# shellcheck disable=SC2034 # read by the calling script
main_job=(--queues 60000)
cluster_dir=
dev_pid=

tideq() {
  "$root/bin/tideq" --cluster "$cluster_dir/cluster.json" "$@"
}

bench() {
  tideq bench --keys-dir "$cluster_dir/keys" "$@"
}

node_pids() {
  jq -r '.nodes[].pid' "$cluster_dir/cluster.json"
}

# usage: node_field ID pid|dir|endpoint
node_field() {
  jq -er ".nodes[] | select(.id == $1).$2" "$cluster_dir/cluster.json"
}

# Starts a node that was killed, and notes its new pid.
restart_node() {
  local dir noted
  dir=$(node_field "$1" dir)
  "${TIDEQ_SERVER:-$root/bin/tideq}" node --dir "$dir" >>"$dir/node.log" 2>&1 3>&- &
  echo $! >"$cluster_dir/restarted-$1.pid"
  noted=$(mktemp "$cluster_dir/cluster.XXXXXX")
  jq "(.nodes[] | select(.id == $1).pid) = $!" "$cluster_dir/cluster.json" >"$noted"
  mv "$noted" "$cluster_dir/cluster.json"
}

# Gives the nodes that many of this shell's cores, and the generator the rest.
# shellcheck disable=SC2034 # all three are read by the calling script
divide_cores() {
  local cores
  mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
  (($1 > 0 && $1 < ${#cores[@]})) || die "the nodes and the generator each need a core."
  node_cores=("${cores[@]:0:$1}")
  generator_cores=("${cores[@]:$1}")
  # More threads than the nodes have cores would only wake more often.
  generator_threads=$((${#generator_cores[@]} * 3 / 4))
  generator_threads=$((generator_threads < 1 ? 1 : generator_threads > $1 ? $1 : generator_threads))
}

# What this shell starts from now on runs on those cores.
run_on() {
  local IFS=,
  taskset -cp "$*" $$ >/dev/null
}

start_cluster() {
  local dev_args
  read -ra dev_args <<<"${TIDEQ_DEV_ARGS:-}"
  cluster_dir=$(mktemp -d "${TMPDIR:-/tmp}/tideq-bench.XXXXXX")
  "${TIDEQ_SERVER:-$root/bin/tideq}" dev --dir "$cluster_dir" --port "${TIDEQ_PORT:-19324}" "${dev_args[@]}" >"$cluster_dir/dev.log" 2>&1 &
  dev_pid=$!
  until grep -qs '^ready' "$cluster_dir/dev.log"; do
    kill -0 "$dev_pid" 2>/dev/null || die "the cluster did not start: $(tail "$cluster_dir/dev.log")"
    sleep 0.2
  done
}

stop_cluster() {
  [[ -n $cluster_dir ]] || return 0
  local file
  for file in "$cluster_dir"/restarted-*.pid; do
    [[ ! -e $file ]] || kill -KILL "$(<"$file")" 2>/dev/null || true
  done
  kill "$dev_pid" 2>/dev/null || true
  wait "$dev_pid" 2>/dev/null || true
  if [[ -n ${TIDEQ_LOGS:-} ]]; then
    mkdir -p "$TIDEQ_LOGS"
    (cd "$cluster_dir" && find . -name data -prune -o -name '*.log' -print | tar -cf - -T -) | tar -xf - -C "$TIDEQ_LOGS"
  fi
  rm -rf "$cluster_dir"
  cluster_dir=
}

trap stop_cluster EXIT
