#!/usr/bin/env bash
# The CPU and latency of each kind of work, with TLS, one after the other on one three-node cluster.
# The nodes get half of the cores, or NODE_CORES, and the generator the rest: with fewer it is the limit, and starts sends late.
# usage: benchmarks/cost.sh [WORK...]     the names below, the first three by default; or rates, each held for DURATION (30s)
# BENCH_ARGS overrides options of `tideq bench`, as in "--threads 11".
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

real="--rate 17000 --warmup 15s --duration 15s"
backlog="--messages 500000 --queues 1000"
declare -A works=(
  [real]="--rate 17000 --warmup 40s --duration 25s"
  [triple]="--rate 50000 --warmup 15s --duration 40s"
  [saturated]="--window 2048 --warmup 6s --duration 12s"
  [http2]="--http2 4 --window 2048 --warmup 6s --duration 12s"
  [ten-minutes]="--rate 50000 --warmup 40s --duration 10m"
  [quiet]="--rate 100 --warmup 10s --duration 15s"
  [light]="--rate 3000 --warmup 6s --duration 10s"
  [few-clients]="--window 64 --warmup 6s --duration 10s"
  [one-queue]="--queues 1 --tenants 1 --window 512 --warmup 8s --duration 10s"
  [batches]="--queues 1 --tenants 1 --batch 10 --body random --window 2048 --warmup 8s --duration 10s"
  [fifo]="$real --queues 6000 --fifo 1000"
  [polls]="$real --queues 6000 --standing-polls 6300 --connections 12000"
  [sizes]="$real --size-spread 1"
  [query]="$real --query"
  [attributes]="$real --attributes 5"
  [cold]="--mode drain $backlog --rate 17000"
)
(($#)) || set -- real triple saturated
for work; do
  [[ ! $work =~ ^[0-9]+$ ]] || works[$work]="--rate $work --warmup 20s --duration ${DURATION:-30s}"
  [[ -n ${works[$work]:-} ]] || die "there is no work '$work'. Choose among: ${!works[*]}"
done

divide_cores "${NODE_CORES:-$(($(nproc) / 2))}"
run_on "${node_cores[@]}"
TIDEQ_DEV_ARGS="--tls ${TIDEQ_DEV_ARGS:-}" start_cluster
run_on "${generator_cores[@]}"
generator=(--threads "$generator_threads" --seed "$RANDOM")
read -ra overrides <<<"${BENCH_ARGS:-}"
generator+=("${overrides[@]}")

for work; do
  read -ra options <<<"${works[$work]}"
  # Work on other queues gets tenants of its own.
  [[ ${works[$work]} != *--queues* ]] || options+=(--name "$work")
  if [[ $work == cold ]]; then
    read -ra fill <<<"$backlog"
    bench --mode fill --name cold "${fill[@]}" "${generator[@]}" >/dev/null 2>&1
    find "$cluster_dir"/node*/data -type f -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true
  fi
  bench "${main_job[@]}" "${options[@]}" "${generator[@]}" --json >"$cluster_dir/result.json" 2>"$cluster_dir/progress.txt" ||
    die "$work has failed: $(tail -n 3 "$cluster_dir/progress.txt") $(jq -c .checks "$cluster_dir/result.json")"
  jq -r --arg work "$work" '"\($work): \(.messagesPerSecond | round)/s, \(.serverCpu.microsPerMessage) us (generator \(.generatorCpu.microsPerMessage)),"
    + " send \(.sendMillis | "\(.p50)/\(.p99)/\(.p999)") ms, to receive \(.sendToReceiveMillis.p99), late \(.lateStartMillis.p99 // 0)"' "$cluster_dir/result.json"
done
echo "Every check passed. Sends are p50/p99/p99.9, and the time to a receive and the generator's late starts are p99."
