#!/usr/bin/env bash
# Joins the JSON results of a run's parts: rates and checks are added, and latencies are the worst part's.
# usage: benchmarks/hosts/sum-parts.sh PART.json...
set -euo pipefail
(($#)) || { sed -n 's/^# usage/usage/p' "$0" >&2; exit 2; }

jq -sc '
  def total(f): map(f) | add;
  def worst(f): map(f // empty) | {p50: map(.p50) | max, p99: map(.p99) | max, max: map(.max) | max};
  def by_key(f): map(f | to_entries[]) | group_by(.key) | map({(.[0].key): total(.value)}) | add;
  total(.messagesPerSecond) as $rate
  | (total(.serverCpu.cores) / length) as $cores
  | {
      parts: length,
      messagesPerSecond: $rate,
      backlogGrowthPerSecond: total(.backlogGrowthPerSecond),
      sendMillis: worst(.sendMillis),
      medianPartSendP99Millis: (map(.sendMillis.p99) | sort | .[length / 2 | floor]),
      sendToReceiveMillis: worst(.sendToReceiveMillis),
      longestStallMillis: map(.longestStallMillis) | max,
      serverCores: ($cores * 10 | round / 10),
      serverMicrosPerMessage: ($cores * 1e6 / ([$rate, 1] | max) | round),
      busiestGeneratorCores: map(.generatorCpu.cores) | max,
      messages: total(.counts.messages),
      failedAttempts: by_key(.failedAttempts),
      checks: by_key(.checks)
    }' "$@"
