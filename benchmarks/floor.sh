#!/usr/bin/env bash
# The send latency that this machine's wake-ups and syncs allow at 10,000 messages a second, without Tideq.
# usage: benchmarks/floor.sh [MB a second to read meanwhile]     draining 105,000 messages a second reads 430
set -euo pipefail
source "$(dirname "$0")/../bin/lib/common.sh"

dir=$(mktemp -d "${TMPDIR:-/tmp}/tideq-floor.XXXXXX")
trap 'rm -rf "$dir"' EXIT
"$JAVA_HOME/bin/java" -XX:+UseSerialGC -Xmn1g "$root/benchmarks/lib/Floor.java" "$dir" "${1:-0}"
