# Containers, and a node for tests

**Decision.** `--config` moves the settings away from the node's directory. One-off jobs format the volumes, and so found the cluster and fix each node's zone. `dev --ephemeral` is a real node inside the command's process.

## Settings apart from data

A trial asked for `dataDir`, `secretFile`, and IDs from a StatefulSet's ordinals.

| Option | Why not, or why |
|---|---|
| `dataDir` in `node.yaml` | A node also writes `heap-mb`, `peer-hosts` and `warm-up/`, and the launcher would have to find the first through YAML with `sed`. And `dataDir: /x` could mean `/x` or `/x/data`; the wrong guess is an empty node. |
| **`--dir` stays what is written, and `--config` names the settings** | No layout changes, and `inspect` works as before. |
| The ordinal is the ID | IDs are never reused, and ordinals are: shrink and grow, and pod 4 is node 5. |
| **The ordinal picks a settings file** | It holds the ID, and allows settings by node. |

## Founding

Charts commonly found a cluster when they find empty volumes. That turns the loss of the volumes into a healthy, empty queue. An init container that formats an empty volume is the same mistake for one node, which would vote as if it had promised nothing.
So `tideq format` is a job that is created by hand. It refuses a founder while any founder listens, which catches its use on a replaced volume unless all nodes are down.

## Zones

A node's zone is fixed by `init`, and a scheduler knows nothing of that. A StatefulSet for each zone would pin them, but one `kubectl apply` would then restart three pods at once, and a disruption budget does not limit that.
With one StatefulSet, the formatting job makes each volume in its zone, and the pod follows the volume. The spread constraint is soft, since a hard one stops pods from restarting in two zones while the third is down. The cost is that a pod which loses its volume is only likely to return to its zone.

## Memory

A node cannot simply take its cgroup's limit: three nodes of `tideq dev` under one limit would each take it all. So a limit only lowers the default of 4096 MB, unless `TIDEQ_MEMORY_PERCENT` says that the limit is the node's own, as the image does.
The 85% is a judgement, and was not measured under an enforced limit.

## A node for tests

| | Ready | Resident | Creating a queue again |
|---|--:|--:|--:|
| 0.2.0, `dev --nodes 1 --shards 1`, in the trial | 3.5 to 4.0 s | 497 MB | 3 s |
| One process, before the wait was removed | 1.92, 1.34, 1.72 s | 144 MB | 3.05 s |
| Also with no wait on a single node | 1.71, 1.94, 2.58 s | 147 MB | 35, 53, 73 ms at worst |

The machine was busy, and the two sets of starts differ only by that. The gain comes from one JVM in place of two, sized as the smallest node, with no certificate authority, and without reading every command's options. These were not measured apart.
A start is nearly all class loading, 7,300 classes. A class-data archive was not tried, since the target is met without a cache to keep in step.

The node keeps its real log and syncs. A store in memory would be a second implementation, and tests would pass on behaviour that production lacks.
The tenant's key goes in below the gateway, so the admin API still cannot be given a weak one. Queues are made through a private port before the public one opens, since test tools often wait only for a port.

2,000 rounds of create, send, purge, send, purge and delete on three names took 44 s with no retry, and 146 MB. 300 messages of 1 MB from eight threads took it to 202 MB; with the SDK's retries off, one got 503.
The audit log is off by default: at two lines for each purge or deletion, it would fill the pipe of a test that never reads it.
