# shellcheck shell=bash
# What the nodes of lib/cluster.sh use of the machine. Linux only.

# The bytes that all nodes together have sent to the disk.
written_bytes() {
  local pid total=0
  for pid in $(node_pids); do
    total=$((total + $(sed -n 's/^write_bytes: //p' "/proc/$pid/io")))
  done
  echo "$total"
}

# A file that is deleted during the count is an error to du.
stored_mb() {
  (du -smc "$cluster_dir"/node*/data 2>/dev/null || true) | tail -n 1 | cut -f1
}

# usage: resident_mb PID
resident_mb() {
  awk '/^VmRSS/ { print int($2 / 1024) }' "/proc/$1/status"
}

# usage: peak_resident_mb PID
peak_resident_mb() {
  awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$1/status"
}
