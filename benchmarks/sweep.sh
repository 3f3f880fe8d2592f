#!/usr/bin/env bash
# Latency against load: an open-loop run at each rate, each on a fresh cluster.
# usage: benchmarks/sweep.sh OUT RATE,RATE,... [bench options]     writes OUT.jsonl and OUT.svg
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

(($# >= 2)) || die "usage: $0 OUT RATE,RATE,... [bench options]"
out=$1
IFS=, read -ra rates <<<"$2"
shift 2

: >"$out.jsonl"
for rate in "${rates[@]}"; do
  echo "== $rate messages/s" >&2
  start_cluster
  bench "${main_job[@]}" "$@" --rate "$rate" --json >>"$out.jsonl"
  stop_cluster
done
python3 "$root/benchmarks/plot.py" <"$out.jsonl" >"$out.svg"
echo "wrote $out.jsonl and $out.svg"
