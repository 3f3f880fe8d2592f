#!/usr/bin/env bash
# Installs the stock clients and other programs that the acceptance tests drive into .tools/, unless they are there.
#
#   test-tools.sh [boto3] [debian] [js] [browser] [prometheus] [haproxy] [tofu] [minio] [kubernetes] [previous]    (the first four if none is named)
set -euo pipefail

tools=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)/.tools

need() {
  command -v "$1" >/dev/null || {
    echo "test-tools: $1 is needed to install $2." >&2
    exit 1
  }
}

# A current boto3, which speaks JSON, and Celery: .tools/boto3/bin/python
install_boto3() {
  need micromamba "boto3 from conda-forge"
  micromamba create -q -y -p "$1" --override-channels -c conda-forge python=3.13 'boto3>=1.43' 'celery>=5.6' pycurl
}

# Unpacks Debian packages, and those that they need, into DIR/root. The system stays as it is.
unpack_debs() {
  local dir=$1 packages package
  shift
  need apt-get "Debian's $*"
  apt-cache show "$1" >/dev/null 2>&1 || apt-get update -q
  mapfile -t packages < <(apt-get install --simulate --reinstall --no-install-recommends "$@" |
    awk '$1 == "Inst" { print $2 }')
  mkdir -p "$dir/debs"
  (cd "$dir/debs" && apt-get download -qq -o APT::Sandbox::User="$(id -un)" "${packages[@]}")
  for package in "$dir"/debs/*.deb; do dpkg-deb --extract "$package" "$dir/root"; done
  rm -r "$dir/debs"
}

# Prometheus and promtool: .tools/prometheus/root/usr/bin
install_prometheus() {
  unpack_debs "$1" prometheus
}

# HAProxy: .tools/haproxy/haproxy
install_haproxy() {
  unpack_debs "$1" haproxy
  cat >"$1/haproxy" <<'EOF'
#!/bin/sh
root=$(dirname "$0")/root
LD_LIBRARY_PATH=$root/usr/lib:$root/usr/lib/$(uname -m)-linux-gnu exec "$root/usr/sbin/haproxy" "$@"
EOF
  chmod +x "$1/haproxy"
}

# Debian's boto3 and awscli, which speak Query in Debian 12: .tools/debian/{python,aws}
install_debian() {
  need /usr/bin/python3 "Debian's boto3 and awscli"
  unpack_debs "$1" awscli python3-boto3
  cat >"$1/python" <<'EOF'
#!/bin/sh
root=$(dirname "$0")/root
PYTHONPATH=$root/usr/lib/python3/dist-packages LD_LIBRARY_PATH=$root/usr/lib/$(uname -m)-linux-gnu exec /usr/bin/python3 "$@"
EOF
  cat >"$1/aws" <<'EOF'
#!/bin/sh
exec "$(dirname "$0")/python" "$(dirname "$0")/root/usr/bin/aws" "$@"
EOF
  chmod +x "$1/python" "$1/aws"
}

# The AWS SDK for JavaScript: .tools/js/node_modules
install_js() {
  need npm "the AWS SDK for JavaScript"
  mkdir -p "$1"
  npm install --silent --no-audit --no-fund --prefix "$1" @aws-sdk/client-sqs@3
}

# OpenTofu and its provider for AWS: .tools/tofu/bin/tofu
install_tofu() {
  need micromamba "OpenTofu from conda-forge"
  micromamba create -q -y -p "$1" --override-channels -c conda-forge opentofu=1.11 terraform-provider-aws=6.46
}

# Kubernetes' API server, which issues service accounts' tokens, and its store: .tools/kubernetes/bin
install_kubernetes() {
  need micromamba "Kubernetes from conda-forge"
  micromamba create -q -y -p "$1" --override-channels -c conda-forge kubernetes-server=1.34 etcd
}

# MinIO, an S3 server: .tools/minio/bin/minio
install_minio() {
  need micromamba "MinIO from conda-forge"
  micromamba create -q -y -p "$1" --override-channels -c conda-forge minio-server
}

# The last release, from this repository's history: .tools/previous/bin/tideq
install_previous() {
  local release=8c09bfe9
  need git "the last release"
  git -C "$tools/.." cat-file -e "$release" || {
    echo "test-tools: the test of upgrades needs the commit $release. In a shallow clone, run 'git fetch --unshallow'." >&2
    exit 1
  }
  mkdir -p "$1/source"
  git -C "$tools/.." archive "$release" | tar -x -C "$1/source"
  tar -xf "$("$1/source/bin/package")" -C "$1" --strip-components=1 --wildcards '*/bin' '*/lib'
  rm -r "$1/source"
}

# Playwright, and a link to the system's Chromium: .tools/browser/{node_modules,chromium}
install_browser() {
  local chromium
  need npm Playwright
  if ! command -v chromium chromium-browser >/dev/null && ((EUID == 0)); then
    need apt-get Chromium
    apt-get update -q
    DEBIAN_FRONTEND=noninteractive apt-get install -q -y --no-install-recommends chromium fonts-dejavu-core
  fi
  chromium=$(command -v chromium || command -v chromium-browser) || {
    echo "test-tools: the console's test needs chromium on PATH (sudo apt-get install chromium)." >&2
    exit 1
  }
  mkdir -p "$1"
  npm install --silent --no-audit --no-fund --prefix "$1" playwright-core@1
  ln -s "$chromium" "$1/chromium"
}

(($#)) || set -- boto3 debian js browser
mkdir -p "$tools"
exec 9>"$tools/lock"
flock 9
# The system may have lost its Chromium since the link was made.
[[ -e $tools/browser/chromium ]] || rm -rf "$tools/browser"
for tool; do
  [[ $(type -t "install_$tool") == function ]] || {
    echo "test-tools: unknown tool $tool" >&2
    exit 2
  }
  recipe=$(declare -f "install_$tool")
  [[ -e $tools/$tool/installed && $(<"$tools/$tool/installed") == "$recipe" ]] && continue
  echo "test-tools: installing $tool" >&2
  rm -rf "${tools:?}/$tool"
  "install_$tool" "$tools/$tool" >&2
  echo "$recipe" >"$tools/$tool/installed"
done
