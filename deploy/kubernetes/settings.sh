#!/usr/bin/env bash
# Prints the ConfigMap and the Secret for the nodes in a directory that 'tideq init' wrote.
# usage: settings.sh DIR | kubectl apply --server-side -f -
set -euo pipefail

nodes=()
for settings in "${1:-}"/node*/node.yaml; do
  if [[ -f $settings ]]; then nodes+=("${settings%/node.yaml}"); fi
done
if (($# != 1 || ${#nodes[@]} == 0)); then
  echo "usage: settings.sh DIR, where DIR holds node1/node.yaml and the others" >&2
  exit 2
fi
secret=$(sed -n 's/^secret:[^A-Za-z0-9+/]*\([A-Za-z0-9+/]*=\).*/\1/p' "${nodes[0]}/node.yaml")
if [[ -z $secret ]]; then
  echo "settings.sh: ${nodes[0]}/node.yaml has no line with the secret" >&2
  exit 1
fi

begin() {
  printf -- '---\napiVersion: v1\nkind: %s\nmetadata: {name: %s, namespace: tideq}\ndata:\n' "$@"
}

# Each prints standard input as the file with that name.
text() {
  echo "  $1: |"
  awk '{ sub(/\r$/, ""); print "    " $0 }'
}

encoded() {
  echo "  $1: $(base64 | tr -d '\n')"
}

begin ConfigMap tideq-settings
for node in "${nodes[@]}"; do
  name=${node##*/}
  {
    grep -v '^secret:' "$node/node.yaml"
    echo "secretFile: ../secrets/secret"
    echo "masterKeysFile: ../secrets/master-keys"
    echo "authorityFile: ../secrets/$name-ca.pem"
    echo "nodeCertificateFile: ../secrets/$name.pem"
    echo "nodeKeyFile: ../secrets/$name-key.pem"
  } | text "$name.yaml"
done

begin Secret tideq-secrets
encoded secret <<<"$secret"
if [[ -f $1/master-keys ]]; then encoded master-keys <"$1/master-keys"; fi
for node in "${nodes[@]}"; do
  name=${node##*/}
  encoded "$name-ca.pem" <"$node/tls/ca.pem"
  encoded "$name.pem" <"$node/tls/node.pem"
  encoded "$name-key.pem" <"$node/tls/node-key.pem"
done
