#!/usr/bin/env bash
# Becomes a command that runs as it would in a container: as a user with no name, on a read-only
# root with no /tmp. Needs root.
#
#   unshare --mount contain.sh EMPTY_DIR UID GID LIMIT_MB [SOURCE:TARGET:OPTIONS]... -- COMMAND...
#
# The limit is only written where a cgroup's would be read, and nothing enforces it.
set -euo pipefail
root=$1 user=$2 group=$3 limit_mb=$4
shift 4

bind() {
  if [[ -d $1 ]]; then mkdir -p "$root$2"; else install -D /dev/null "$root$2"; fi
  mount --bind "$1" "$root$2"
  mount -o "remount,bind,$3" "$root$2"
}

mount -t tmpfs -o mode=755 tmpfs "$root"
for path in /usr /bin /sbin /lib /lib64 /etc/alternatives /etc/ssl /etc/java* /etc/ld.so.cache "$JAVA_HOME"; do
  if [[ -L $path ]]; then
    cp -a --parents "$path" "$root"
  elif [[ -e $path && ! -e $root$path ]]; then
    bind "$path" "$path" ro
  fi
done
for path in /dev/null /dev/random /dev/urandom; do bind $path $path rw; done
mkdir -p "$root/dev/shm"
mount -t tmpfs -o mode=1777,size=64m,noexec shm "$root/dev/shm"
mkdir -p "$root/proc" "$root/sys/fs/cgroup/memory"
mount --rbind /proc "$root/proc"
echo $((limit_mb << 20)) | tee "$root/sys/fs/cgroup/memory.max" >"$root/sys/fs/cgroup/memory/memory.limit_in_bytes"
while [[ $1 != -- ]]; do
  IFS=: read -r source target mode <<<"$1"
  bind "$source" "$target" "$mode"
  shift
done
shift
mount -o remount,ro "$root"
unset HOME TMPDIR
exec chroot --userspec="$user:$group" "$root" "$@"
