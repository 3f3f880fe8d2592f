#!/usr/bin/env bash
# Runs the tests of one module that bin/test has built. It writes nothing that another module's tests read.
# usage: test-module.sh LANES MODULE
set -euo pipefail
source "$(dirname "$0")/common.sh"

lanes=$1
module=$2
log=$root/modules/$module/target/test.log
# Maven must visit the modules that this one uses, so the tests are named to keep theirs out.
tests=$(find "$root/modules/$module/src/test/java" -name '*Test.java' -printf '%P,')
options=(-Dcompiled "-Dtest=$tests")
if [[ $module == acceptance ]] && ((lanes > 1)); then
  # A class for each lane, and one more for OpenTofuTest, which mostly waits.
  parallel=-Djunit.jupiter.execution.parallel
  options+=("$parallel.mode.classes.default=concurrent" "$parallel.config.fixed."{parallelism,max-pool-size}"=$((lanes + 1))")
fi
# Its many simulated clusters take a thread each.
if [[ $module == cluster ]]; then options+=("-DforkCount=$lanes"); fi

if maven -pl "modules/$module" -am "${options[@]}" test >"$log" 2>&1; then
  grep 'Tests run:' "$log"
  echo "$module passed in $SECONDS s"
else
  cat "$log"
  die "$module failed. Its output is also in $log"
fi
