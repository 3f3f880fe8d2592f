# shellcheck shell=bash
# What the nodes of lib/cluster.sh use of the machine. Linux only.

# The bytes that all nodes together have sent to the disk.
written_bytes() {
  local pid total=0
  for pid in $(node_pids); do
    total=$((total + $(sed -n 's/^write_bytes: //p' "/proc/$pid/io")))
  done
  echo "$total"
}

# A file that is deleted during the count is an error to du.
stored_mb() {
  (du -smc "$cluster_dir"/node*/data 2>/dev/null || true) | tail -n 1 | cut -f1
}

# usage: resident_mb PID
resident_mb() {
  awk '/^VmRSS/ { print int($2 / 1024) }' "/proc/$1/status"
}

# usage: peak_resident_mb PID
peak_resident_mb() {
  awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$1/status"
}

# A line for each thread of all nodes: its ID, nanoseconds of CPU, times scheduled, and kind.
thread_usage() {
  local pid task name nanos runs
  for pid in $(node_pids); do
    for task in /proc/"$pid"/task/*; do
      { read -r name <"$task/comm" && read -r nanos _ runs <"$task/schedstat"; } 2>/dev/null || continue
      case $name in
        loop-*) name=loops ;;
        C[12]\ *) name=compiler ;;
        *) name=others ;;
      esac
      echo "${task##*/} $nanos $runs $name"
    done
  done
}

# usage: thread_usage_since EARLIER_LINES SECONDS
thread_usage_since() {
  awk -v nodes="$(node_pids | wc -l)" -v seconds="$2" '
    NR == FNR { nanos[$1] = $2; runs[$1] = $3; next }
    { cpu[$4] += $2 - nanos[$1]; woken[$4] += $3 - runs[$1] }
    END {
      for (kind in cpu)
        printf "%s: %.2f%% of a core a node, %d wake-ups a second\n", kind,
          cpu[kind] / 1e7 / seconds / nodes, woken[kind] / seconds / nodes
    }' <(echo "$1") <(thread_usage)
}
