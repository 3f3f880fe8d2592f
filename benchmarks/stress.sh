#!/usr/bin/env bash
# Runs the cases of bin/stress at full size, in parts that each have a new cluster and 13 minutes at most.
# usage: benchmarks/stress.sh ceiling
#        CEILING=N benchmarks/stress.sh PART...|all
#
#   LAUNCHER  another build's bin/tideq, for the nodes and the balancer's file. Give two builds the same CEILING.
#   CLIENTS   dialling (the default), fleet or balancer
#   NODES     how many (9), and CORES for each (they share two thirds)
#   RESULTS   a folder for each second's figures, and the logs
set -euo pipefail

declare -A cases=(
  [ceiling]='ceiling --seconds 30'
  [cold]='--warm 0 ramp'
  [stalls]='freeze kill pause power restart --count 3 zone --seconds 15 --after 25'
  [floods]='flood overload --seconds 30 --times 2 overload --seconds 30 --times 3'
  [herd]='herd'
  [patient-overload]='overload --timeout 15 --times 1.2 overload --timeout 15 --times 2 overload --timeout 15 --times 3'
  [slow]='slow-disk slow-net lossy-net slow-cpu narrow-net'
  [long-zone]='zone --seconds 300 --after 90'
  # After a fill, leads take a while to follow the steady load again.
  [rebuild]='--rest 20 rebuild --messages 2000000 --megabits 2000 rebuild --messages 0'
  [backlog]='--rest 20 cold purge'
  [sweep]='--rest 20 sweep'
)
all=(cold stalls floods herd patient-overload slow long-zone rebuild backlog sweep)

parts=("$@")
[[ ${1:-} != all ]] || parts=("${all[@]}")
for part in "${parts[@]:-none}"; do
  [[ -n ${cases[$part]:-} ]] || {
    echo "Name some of these parts: ceiling ${all[*]}" >&2
    exit 2
  }
done

stress=$(dirname "$0")/../bin/stress
"$stress" --help >/dev/null
results=${RESULTS:-$(mktemp -d)}
mkdir -p "$results"
clients=${CLIENTS:-dialling}
status=0
for part in "${parts[@]}"; do
  options=("--dir=$results" "--clients=$clients" "--nodes=${NODES:-9}" "--cores=${CORES:-0}" ${LAUNCHER:+"--launcher=$LAUNCHER"})
  [[ $part == ceiling ]] || options+=("--ceiling=${CEILING:?run the part ceiling first}")
  read -ra chosen <<<"${cases[$part]}"
  log=$results/$clients-$part-$EPOCHSECONDS.log
  timeout --foreground -k 20 780 "$stress" "${options[@]}" "${chosen[@]}" &>"$log" || status=1
  echo "$part, in $log"
  if grep -q '^Results' "$log"; then sed '1,/^Results/d; /^[0-9:]\{8\} /d' "$log"; else tail -n 5 "$log"; fi
done
exit $status
