# For: tideq init --hosts hosts.yaml --dir prod
# Node N is the pod tideq-N. Each zone is a value of the label topology.kubernetes.io/zone.
publicUrl: https://tideq.tideq.svc.cluster.local:9324
plannedNodes: 9
nodes:
  - {host: tideq-1.tideq-nodes.tideq.svc.cluster.local, zone: zone-a}
  - {host: tideq-2.tideq-nodes.tideq.svc.cluster.local, zone: zone-b}
  - {host: tideq-3.tideq-nodes.tideq.svc.cluster.local, zone: zone-c}
