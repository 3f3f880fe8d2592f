#!/usr/bin/env bash
# The highest rate at which three nodes on six cores keep send p99 within 20 ms, with TLS.
# A generator warms the nodes in a closed loop, and then offers each rate in turn, until a median send takes over 50 ms.
# It gets the other cores, and needs eight. With HTTP2_WARM, a second one does the same over HTTP/2, and warms for that long.
# usage: benchmarks/per-core.sh [RATE...]     WARM (60) and HOLD (20) are seconds, and NODE_CORES is 6
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

(($#)) || set -- $(seq 4000 2000 40000)
rates=("$@")
divide_cores "${NODE_CORES:-6}"
run_on "${node_cores[@]}"
TIDEQ_DEV_ARGS="--tls ${TIDEQ_DEV_ARGS:-}" start_cluster
run_on "${generator_cores[@]}"

changes=$cluster_dir/changes timeline=$cluster_dir/timeline.jsonl
trap 'touch "$cluster_dir/stop"; stop_cluster' EXIT

fail() {
  die "the generator has failed: $(tail -n 3 "$cluster_dir/progress.txt") $(jq -c .checks "$cluster_dir/result.json")"
}

cpu_micros() {
  local pid
  for pid in $(node_pids); do cat "/proc/$pid/stat"; done | awk -v hz="$(getconf CLK_TCK)" '{sum += $14 + $15} END {printf "%.0f", sum * 1e6 / hz}'
}

# Prints the rate, the CPU a message, the sends' p50, p99 and p99.9, the usual p99 of late starts, and the slowest send,
# over that many seconds.
measure() {
  local from=$(date +%s%3N) cpu=$(cpu_micros)
  sleep "$1"
  cpu=$(($(cpu_micros) - cpu))
  jq -rs --argjson from "$from" --argjson to "$(date +%s%3N)" --argjson cpu "$cpu" '
    map(select(.atMillis > $from and .atMillis <= $to)) as $rows
    | ($rows | map(.messages) | add) as $messages
    | ([$rows[].healthy.send.histogram | to_entries[] | [(.key | tonumber), .value]] | sort) as $buckets
    | ($buckets | map(.[1]) | add) as $sends
    | def at($share): first(foreach $buckets[] as $b ([0, 0]; [$b[0], .[1] + $b[1]]) | select(.[1] >= $share * $sends))[0] / 100 | round / 10;
    [($messages * 1000 / ($to - $from) | round), ($cpu / $messages | round), at(0.5), at(0.99), at(0.999),
      ($rows | map(.lateStart.p99) | sort | .[length / 2 | floor] * 10 | round / 10), ($rows | map(.healthy.send.max) | max | round)] | @tsv' \
    < <(tail -n $(($1 * 10 + 50)) "$timeline" | sed '$d')
}

# usage: climb PROTOCOL WARM_SECONDS [bench options]
climb() {
  local protocol=$1 warm=$2 best=0 generator rate row served p50 p99
  shift 2
  rm -f "$timeline" "$cluster_dir/stop"
  echo "--window 2048" >"$changes"
  bench "${main_job[@]}" "$@" --threads "$generator_threads" --seed "$RANDOM" --rate "${rates[0]}" --warmup 0s --duration 1000m --json \
    --changes "$changes" --timeline "$timeline" --stop-file "$cluster_dir/stop" >"$cluster_dir/result.json" 2>"$cluster_dir/progress.txt" &
  generator=$!
  until [[ -s $timeline ]]; do
    kill -0 $generator 2>/dev/null || fail
    sleep 0.2
  done
  sleep $((warm - 5))
  printf '%s\tclosed\t%s\n' "$protocol" "$(measure 5)"

  for rate in "${rates[@]}"; do
    echo "--rate $rate" >"$changes"
    sleep 1
    row=$(measure "${HOLD:-20}")
    printf '%s\t%s\t%s\n' "$protocol" "$rate" "$row"
    read -r served _ p50 p99 _ <<<"$row"
    if jq -en "$p99 <= 20 and $served >= 0.98 * $rate" >/dev/null; then best=$((rate > best ? rate : best)); fi
    jq -en "$p50 <= 50" >/dev/null || break
  done
  touch "$cluster_dir/stop"
  wait $generator || fail
  echo "Every check passed. Highest rate with p99 within 20 ms: $best, or $((best / ${#node_cores[@]})) a core."
}

printf 'protocol\toffered\tserved\tus\tp50\tp99\tp99.9\tlate\tslowest\n'
climb HTTP/1.1 "${WARM:-60}"
[[ -z ${HTTP2_WARM:-} ]] || climb HTTP/2 "$HTTP2_WARM" --http2 4
