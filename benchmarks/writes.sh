#!/usr/bin/env bash
# Bytes sent to the disk for each body byte and replica, with 4 KB bodies that do not compress.
# usage: benchmarks/writes.sh [bench options]     a closed loop, unless they give a rate
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"
source "$(dirname "$0")/lib/usage.sh"

start_cluster
job=("${main_job[@]}" --body random --size 4096 --json)
# The first run creates the queues, which is not to be counted.
bench "${job[@]}" --warmup 5s --duration 5s >/dev/null
before=$(written_bytes)
result=$(bench "${job[@]}" --warmup 5s --duration 40s "$@")
jq -r --argjson written $(($(written_bytes) - before)) '"\(.messagesPerSecond) messages/s: "
  + "\($written / (3 * 4096 * .counts.messages) * 1000 | round / 1000) bytes written per body byte and replica"' <<<"$result"
