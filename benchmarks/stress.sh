#!/usr/bin/env bash
# Runs the cases of bin/stress at full size, in parts that each have a new cluster and 13 minutes at most.
# usage: [LAUNCHER=OLD/bin/tideq] benchmarks/stress.sh ceiling haproxy-ceiling
#        [LAUNCHER=OLD/bin/tideq] CEILING=N [HAPROXY_CEILING=N] benchmarks/stress.sh PART...|all
# Give two builds the higher of their ceilings. RESULTS names a folder for each second's figures, and the logs.
set -euo pipefail

declare -A cases=(
  [ceiling]='ceiling --seconds 30'
  [overload-2s]='overload --times 1.2 overload --times 2 overload --times 3'
  [overload-15s]='overload --timeout 15 --times 1.2 overload --timeout 15 --times 2 overload --timeout 15 --times 3'
  [slow]='slow-disk slow-net lossy-net slow-cpu narrow-net'
  [zone]='zone --seconds 15 zone --seconds 40'
  [long-zone]='zone --seconds 300 --after 90'
  [loss]='pause kill power flood'
  [restart]='restart'
  # After a fill, leads take a while to follow the steady load again.
  [rebuild]='--rest 20 rebuild --messages 2000000 --megabits 2000 rebuild --messages 0'
  [backlog]='--rest 20 cold purge'
  [sweep]='--rest 20 sweep'
)
all=({,haproxy-}{overload-2s,overload-15s,slow,zone,long-zone} loss restart rebuild backlog sweep)

parts=("$@")
[[ ${1:-} != all ]] || parts=("${all[@]}")
for part in "${parts[@]:-none}"; do
  [[ -n ${cases[${part#haproxy-}]:-} ]] || {
    echo "Name some of these parts: ceiling haproxy-ceiling ${all[*]}" >&2
    exit 2
  }
done

stress=$(dirname "$0")/../bin/stress
"$stress" --help >/dev/null
results=${RESULTS:-$(mktemp -d)}
mkdir -p "$results"
status=0
for part in "${parts[@]}"; do
  read -ra options <<<"${cases[${part#haproxy-}]}"
  case $part in
    ceiling) ;;
    haproxy-ceiling) options=(--haproxy "${options[@]}") ;;
    haproxy-*) options=(--haproxy "--ceiling=${HAPROXY_CEILING:?run the part haproxy-ceiling first}" "${options[@]}") ;;
    *) options=("--ceiling=${CEILING:?run the part ceiling first}" "${options[@]}") ;;
  esac
  log=$results/$part-$EPOCHSECONDS.log
  timeout --foreground -k 20 780 "$stress" "--dir=$results" --calm=12 ${LAUNCHER:+"--launcher=$LAUNCHER"} "${options[@]}" &>"$log" || status=1
  echo "$part, in $log"
  if grep -q '^Results' "$log"; then sed '1,/^Results/d; /^[0-9:]\{8\} /d' "$log"; else tail -n 5 "$log"; fi | head -c 1750 || true
done
exit $status
