#!/usr/bin/env bash
# CPU and disk writes of a cluster that holds 10,000 long polls on 60,000 empty queues.
# usage: benchmarks/idle.sh [bench options]
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"
source "$(dirname "$0")/lib/usage.sh"

# Passes the generator's progress on, and counts from the line with which it begins to measure.
count_writes() {
  local line written stored threads seconds
  while IFS= read -r line; do
    echo "$line"
    if [[ $line == measuring* ]]; then
      written=$(written_bytes)
      stored=$(stored_mb)
      threads=$(thread_usage)
      # It stops early, since the generator then closes all its polls.
      seconds=$((${line//[!0-9]/} - 2))
      sleep "$seconds"
      thread_usage_since "$threads" "$seconds"
    fi
  done
  [[ -n ${written:-} ]] || die "the run ended before it measured."
  echo "written: $(($(written_bytes) - written)) bytes; stored: $stored MB before, $(stored_mb) MB after"
}

start_cluster
bench --mode idle "${main_job[@]}" --polls 10000 --warmup 40s --duration 60s "$@" 2>&1 | count_writes
