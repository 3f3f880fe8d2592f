#!/usr/bin/env bash
# Installs the peers under WORK, and nothing system-wide. Needs Debian's apt, micromamba and Maven.
# usage: benchmarks/peers/setup.sh WORK [nats|rabbit|kafka|pulsar|elasticmq]...
set -euo pipefail
source "$(dirname "$0")/../../bin/lib/common.sh"

(($# >= 1)) || die "usage: $0 WORK [nats|rabbit|kafka|pulsar|elasticmq]..."
work=$(realpath -m "$1")
shift
(($#)) || set -- nats rabbit kafka pulsar elasticmq

# Copies the artifacts, given as group:artifact:version, and all that they need to WORK/lib/NAME.
# A fourth field names a group to leave out.
fetch_jars() {
  local dir=$work/lib/$1 coordinates group artifact version unwanted
  shift
  mkdir -p "$dir"
  {
    echo "<project><modelVersion>4.0.0</modelVersion><groupId>peers</groupId><artifactId>jars</artifactId>"
    echo "<version>1</version><dependencies>"
    for coordinates in "$@"; do
      IFS=: read -r group artifact version unwanted <<<"$coordinates"
      echo "<dependency><groupId>$group</groupId><artifactId>$artifact</artifactId><version>$version</version>"
      [[ -z $unwanted ]] ||
        echo "<exclusions><exclusion><groupId>$unwanted</groupId><artifactId>*</artifactId></exclusion></exclusions>"
      echo "</dependency>"
    done
    echo "</dependencies></project>"
  } >"$dir/pom.xml"
  maven -q -f "$dir/pom.xml" dependency:copy-dependencies -DoutputDirectory="$dir"
}

# Debian 12's NATS cannot sync every write. This unpacks Debian testing's, with apt state of its own.
install_nats() (
  mkdir -p "$work/apt/lists/partial" "$work/apt/cache/archives/partial"
  cd "$work/apt"
  # shellcheck disable=SC2016 # apt's own placeholder
  mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Origin: Debian' 'Label: Debian' | sed -n 1p)
  [[ -n $mirror ]] || die "found no Debian mirror; run apt-get update first."
  echo "deb $mirror forky main" >sources.list
  apt=(apt-get -qq -o "Dir::Etc::sourcelist=$PWD/sources.list" -o Dir::Etc::sourceparts=-
    -o "Dir::State::lists=$PWD/lists" -o "Dir::Cache=$PWD/cache")
  rm -f nats-server_*.deb
  "${apt[@]}" update
  "${apt[@]}" download nats-server/forky
  dpkg-deb -x nats-server_*.deb "$work/nats"
)

for peer in "$@"; do
  echo "installing $peer"
  case $peer in
    nats) install_nats ;;
    rabbit) micromamba create -q -y -p "$work/rabbit" -c conda-forge rabbitmq-server=4.2.5 ;;
    kafka) fetch_jars kafka org.apache.kafka:kafka_2.13:4.4.0 org.slf4j:slf4j-simple:1.7.36 ;;
    # DistributedLog only stores functions' packages. Maven would pick annotations too old for Pulsar's Jackson.
    pulsar) fetch_jars pulsar org.apache.pulsar:pulsar-broker:5.0.1:org.apache.distributedlog \
      com.fasterxml.jackson.core:jackson-annotations:2.21 ;;
    elasticmq) fetch_jars elasticmq org.elasticmq:elasticmq-server_2.13:1.7.1 ;;
    *) die "unknown peer $peer." ;;
  esac
done
