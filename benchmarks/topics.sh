#!/usr/bin/env bash
# Times topics against sending each copy directly, in turns, and then one topic with 1,000 filters.
# usage: benchmarks/topics.sh [CASE...] [-- bench options]     the cases are those below; all by default
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

declare -A cases=(
  [topic]=""
  [direct]="--direct"
  [topic-stored]="--receive-later --size 1024"
  [direct-stored]="--direct --receive-later --size 1024"
  [one-topic]="--queues 3"
  [notifications]="--notifications"
  [filters]="--queues 1000 --subscribers 1000 --filtered"
)
chosen=()
while (($# > 0)) && [[ $1 != -- ]]; do
  [[ -v cases[$1] ]] || die "the cases are: ${!cases[*]}"
  chosen+=("$1")
  shift
done
(($# == 0)) || shift
((${#chosen[@]} > 0)) || chosen=(topic direct topic-stored direct-stored one-topic notifications filters)

# A node rehearses no publishes as it starts, so the warm-up is long.
for name in "${chosen[@]}"; do
  read -ra options <<<"${cases[$name]}"
  start_cluster
  bench --mode topics --queues 300 --rate 5000 --warmup 60s --duration 60s --seed "$RANDOM" --json "${options[@]}" "$@" 2>/dev/null |
    jq -c --arg name "$name" '{case: $name} + .'
  stop_cluster
done
