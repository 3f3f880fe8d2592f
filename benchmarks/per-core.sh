#!/usr/bin/env bash
# The highest rate at which three nodes on six cores keep send p99 within 20 ms, with TLS.
# One generator warms the nodes in a closed loop, and then offers each rate in turn. It gets the other cores, and needs eight.
# usage: benchmarks/per-core.sh [RATE...]     WARM (60) and HOLD (20) are seconds, and NODE_CORES is 6
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

(($#)) || set -- $(seq 14000 2000 40000)
divide_cores "${NODE_CORES:-6}"
run_on "${node_cores[@]}"
TIDEQ_DEV_ARGS="--tls ${TIDEQ_DEV_ARGS:-}" start_cluster
run_on "${generator_cores[@]}"

changes=$cluster_dir/changes timeline=$cluster_dir/timeline.jsonl
echo "--window 2048" >"$changes"
bench "${main_job[@]}" --threads "$generator_threads" --seed "$RANDOM" --rate "$1" --warmup 0s --duration 1000m --json \
  --changes "$changes" --timeline "$timeline" --stop-file "$cluster_dir/stop" >"$cluster_dir/result.json" 2>"$cluster_dir/progress.txt" &
generator=$!
trap 'touch "$cluster_dir/stop"; stop_cluster' EXIT

fail() {
  die "the generator has failed: $(tail -n 3 "$cluster_dir/progress.txt") $(jq -c .checks "$cluster_dir/result.json")"
}

cpu_micros() {
  local pid
  for pid in $(node_pids); do cat "/proc/$pid/stat"; done | awk -v hz="$(getconf CLK_TCK)" '{sum += $14 + $15} END {printf "%.0f", sum * 1e6 / hz}'
}

# Prints the rate, the CPU a message, the sends' p50, p99 and p99.9, and the usual p99 of late starts, over that many seconds.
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
      ($rows | map(.lateStart.p99) | sort | .[length / 2 | floor] * 10 | round / 10)] | @tsv' \
    < <(tail -n $(($1 * 10 + 50)) "$timeline" | sed '$d')
}

until [[ -s $timeline ]]; do
  kill -0 $generator 2>/dev/null || fail
  sleep 0.2
done
sleep $((${WARM:-60} - 5))
printf 'offered\tserved\tus\tp50\tp99\tp99.9\tlate\n'
printf 'closed\t%s\n' "$(measure 5)"

best=0 misses=0
for rate; do
  echo "--rate $rate" >"$changes"
  sleep 1
  row=$(measure "${HOLD:-20}")
  printf '%s\t%s\n' "$rate" "$row"
  if awk -v rate="$rate" '{exit !($4 <= 20 && $1 >= 0.98 * rate)}' <<<"$row"; then
    best=$((rate > best ? rate : best)) misses=0
  elif ((++misses == 3)); then
    break
  fi
done
touch "$cluster_dir/stop"
wait $generator || fail
echo "Every check passed. Highest rate with p99 within 20 ms: $best, or $((best / ${#node_cores[@]})) a core."
