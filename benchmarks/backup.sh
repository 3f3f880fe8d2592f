#!/usr/bin/env bash
# What the backup costs the main job, with MinIO as its store: off and on in turn, in one warm cluster.
# One node takes its share of the peak. The last core is for the generator and the store.
# usage: benchmarks/backup.sh [PAIRS]     BENCH_ARGS overrides options of `tideq bench`, as in "--body random".
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
((${#cores[@]} > 1)) || die "the node and the generator each need a core."
"$root/bin/lib/test-tools.sh" minio >/dev/null

taskset -cp "$(IFS=,; echo "${cores[*]:0:${#cores[@]}-1}")" $$ >/dev/null
TIDEQ_DEV_ARGS="--tls --nodes 1 --shards 4 ${TIDEQ_DEV_ARGS:-}" start_cluster
taskset -cp "${cores[-1]}" $$ >/dev/null

export AWS_ACCESS_KEY_ID=dummy-key AWS_SECRET_ACCESS_KEY=dummy-secret AWS_EC2_METADATA_DISABLED=true
store=127.0.0.1:$((${TIDEQ_PORT:-19324} + 2000))
mkdir -p "$cluster_dir/store/backups"
HOME=$cluster_dir MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off \
  "$root/.tools/minio/bin/minio" server --quiet --address "$store" "$cluster_dir/store" >"$cluster_dir/store.log" 2>&1 &
store_pid=$!
trap 'kill $store_pid; stop_cluster' EXIT
read -ra overrides <<<"${BENCH_ARGS:-}"

stored_bytes() {
  du -sb "$cluster_dir/store/backups" | cut -f1
}

run() {
  local before
  before=$(stored_bytes)
  bench --queues 2222 --rate 5556 --threads 1 --warmup 10s --duration 30s --seed "$RANDOM" "${overrides[@]}" --json \
    >"$cluster_dir/result.json" 2>"$cluster_dir/progress.txt" || die "a run has failed: $(tail -n 3 "$cluster_dir/progress.txt")"
  jq -r --arg name "$1" --argjson stored $(($(stored_bytes) - before)) \
    '"\($name): \(.messagesPerSecond | round)/s, \(.serverCpu.microsPerMessage) us, send \(.sendMillis | "\(.p50)/\(.p99)/\(.p999)") ms,"
    + " stored \($stored / (.messagesPerSecond * 40 * 4096) * 1000 | round / 10)% of the bytes sent"' "$cluster_dir/result.json"
}

start_backup() {
  tideq backup start --to s3://backups --endpoint "http://$store" >/dev/null
}

start_backup
run "warming up"
for _ in $(seq "${1:-3}"); do
  tideq backup stop >/dev/null
  run off
  start_backup
  run on
done
