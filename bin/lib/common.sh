# shellcheck shell=bash
# Shared by the scripts in bin/: finds a JDK 25, and builds a module when its sources have changed.

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)

die() {
  echo "tideq: $*" >&2
  exit 1
}

is_jdk25() {
  local version
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  ((${version:-0} >= 25))
}

find_jdk() {
  local on_path candidate
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_jdk25 "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  die "no JDK 25 found. Install one (such as temurin-25-jdk or openjdk-25-jdk), or point JAVA_HOME at it."
}

maven() {
  command -v mvn >/dev/null || die "building needs Maven 3.8.7 or later (apt-get install maven, or brew install maven)."
  (cd "$root" && mvn -B -ntp "$@")
}

is_built() {
  [[ -e $1 && -z $(find "$root/pom.xml" "$root"/modules/*/pom.xml "$root"/modules/*/src/main -newer "$1" -print -quit) ]]
}

# Sets classpath to that of the module named, and native to the folder of its native libraries, building
# it first if needed. A package comes built.
# shellcheck disable=SC2034 # both are read by the calling script
build_module() {
  if [[ ! -e $root/pom.xml ]]; then
    # By name, since a package that is unpacked over an older one leaves that one's jars beside its own.
    local jars
    mapfile -t jars <"$root/lib/jars.txt"
    classpath=$(IFS=:; echo "${jars[*]/#/"$root"/lib/}")
    native=$root/lib/${jars[0]%/*}/native
    return
  fi
  local target=$root/modules/$1/target output
  if ! is_built "$target/built"; then
    echo "tideq: building $1 (the first build also fetches libraries)" >&2
    rm -rf "${target:?}/lib" "$target/native" "$target"/*.jar
    output=$(maven -q -T1C -Dquick -DskipTests -pl "modules/$1" -am package 2>&1) || die "the build failed:"$'\n'"$output"
    touch "$target/built"
  fi
  classpath="$target/*:$target/lib/*"
  native=$target/native
}

# shellcheck disable=SC2034 # read by the calling script
java_options=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)
find_jdk
