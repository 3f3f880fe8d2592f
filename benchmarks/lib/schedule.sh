# shellcheck shell=bash
# When each fault of stall.sh begins and ends. Every machine works it out alike, so none has to be told.
#
#   RUNS       how often each fault is repeated (1)
#   VICTIM     the node that it hits (1); "stop" takes nodes 1 to 3 in turn
#   PAUSE_FOR  the seconds until the node returns (5)
#   SETTLE     the seconds from then until the next fault (30, or 45 if the node starts anew). With less,
#              a node that keeps failing is given its leads back ever later.

# usage: is_silent FAULT; whether calls to the victim would only measure the client's timeout
is_silent() {
  [[ $1 =~ ^(pause|power|cut|cut-in|cut-out|slow|none)$ ]]
}

# usage: schedule FAULT[,FAULT...] START; prints "FAULT VICTIM BEGIN RETURN END", in seconds since 1970
schedule() {
  local fault run victim down settle at=$2
  for fault in ${1//,/ }; do
    down=${PAUSE_FOR:-5} settle=45
    case $fault in
      kill | wipe | power | stop) ;;
      second) settle=55 ;;
      drain) down=${PAUSE_FOR:-45} ;;
      pause | cut | cut-in | cut-out | slow | none) settle=30 ;;
      *) die "there is no fault '$fault'." ;;
    esac
    for ((run = 0; run < ${RUNS:-1}; run++)); do
      victim=${VICTIM:-1}
      [[ $fault != stop ]] || victim=$((run % 3 + 1))
      echo "$fault $victim $at $((at + down)) $((at + down + ${SETTLE:-$settle}))"
      at=$((at + down + ${SETTLE:-$settle}))
    done
  done
}

sleep_until() {
  local left_micros=$(($1 * 1000000 - ${EPOCHREALTIME/./}))
  ((left_micros <= 0)) || sleep "${left_micros}e-6"
}
