#!/usr/bin/env bash
# What the backup costs the main job, with MinIO as its store: off and on in turn, during one run.
# One node takes its share of the peak. The last core is for the generator and the store.
# usage: benchmarks/backup.sh [PAIRS]     RATE (5556) is in messages a second. BENCH_ARGS overrides options of `tideq bench`, as in "--body random".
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

rate=${RATE:-5556}
seconds=30
progress=$cluster_dir/progress.txt

# The node's CPU so far, in microseconds, and the size of the store.
sample() {
  echo "$(awk -v tick="$(getconf CLK_TCK)" '{ printf "%d", ($14 + $15) * 1000000 / tick }' "/proc/$(node_pids)/stat")" \
    "$(du -sb "$cluster_dir/store/backups" 2>/dev/null | cut -f1)"
}

measure() {
  local before after
  sleep 8
  before=$(sample)
  sleep $seconds
  after=$(sample)
  tail -n $seconds "$progress" | tr -d , | awk '{ print $8 }' | sort -g | paste -sd ' ' |
    awk -v name="$1" -v before="$before" -v after="$after" -v messages=$((rate * seconds)) '{
      split(before, a); split(after, b)
      printf "%s: %.1f us, stored %.1f%% of the bytes sent; send p99 %s ms in the middle second, %s in the worst\n",
        name, (b[1] - a[1]) / messages, 100 * (b[2] - a[2]) / messages / 4096, $(int(NF / 2)), $NF }'
}

backup() {
  nice "$root/bin/tideq" --cluster "$cluster_dir/cluster.json" backup "$@" >/dev/null
}

start=(start --to s3://backups --endpoint "http://$store")
backup "${start[@]}"
bench --queues 2222 --rate "$rate" --threads 1 --warmup 45s --duration 1h --stop-file "$cluster_dir/stop" --seed "$RANDOM" \
  "${overrides[@]}" --json >"$cluster_dir/result.json" 2>"$progress" &
bench_pid=$!
trap 'touch "$cluster_dir/stop"; wait $bench_pid || true; kill $store_pid; stop_cluster' EXIT
sleep 50
for _ in $(seq "${1:-3}"); do
  measure on
  backup stop
  measure off
  backup "${start[@]}"
done
touch "$cluster_dir/stop"
wait $bench_pid || die "the run has failed: $(tail -n 3 "$progress") $(jq -c .checks "$cluster_dir/result.json")"
echo "Every check passed."
