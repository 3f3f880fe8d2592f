#!/usr/bin/env bash
# One `tideq bench` run on a fresh three-node cluster, with 60,000 queues of 3,000 tenants.
# usage: benchmarks/headline.sh [bench options]     such as --rate 100000 --duration 10m
set -euo pipefail
source "$(dirname "$0")/lib/cluster.sh"

start_cluster
bench "${main_job[@]}" "$@"
