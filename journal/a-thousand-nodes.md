# A thousand nodes

## The question for separate machines

Do 1,000 nodes with 60,000 queues form, serve, revoke a key, lose a zone and roll, and does an idle node use under 5% of a core? That was last tried on 0.1.0, with 16,000 queues.
Since then nodes have come to watch each other's disks, share out quotas and report usage. A thousand JVMs need 250 GB, which one machine lacks.

## The run

Build `2c15cec8`, with 37 nodes on each of 27 eight-core machines, TLS, 4,000 shards, `warmUpSeconds: 0` and `memoryMb: 512`, later 768. One run of each.

| | Measured | Target |
|---|---|---|
| `tideq init` | 127 s, on a busy machine | |
| They form | All ready 116 s after the start | Met |
| An idle node | **5 to 12% of a core,** 8 on the median machine; 208 MB, and 273 with the queues | 5%: missed |
| 60,000 queues of 3,000 tenants | Refused after five minutes, at 53 MB of catalog. With 768 MB a node they were made, in 60 MB. | |
| They roll | A zone at a time, with no load: each was ready after 72 to 87 s | Met, but not under load |
| They serve | 1,000 messages a second over 1,000 further queues, through four nodes: send p50 18 to 25 ms, p99 90 to 220. All passed their checks. | Met |
| A key is revoked | 5 s, of which most was the command's own start | Met |
| A zone is cut off for 25 s | The slowest send took 1.9 s | Met |
| It returns | **Sends of up to 16 s,** for 20 s. 40 attempts got 503. | 0.1.0 took 3.2 s |
| `tideq status` | **It took 30 s, and named 868 and then 924 running nodes as down** | A wrong answer |

## What it showed

- **`status` cannot survey so many.** The node that is asked opens a link to every other, and gives each 1.5 s. We infer that a small node cannot shake hands with 1,000 in that time. The catalog's leader has those links standing, and should be asked instead.
- **Every node parsed its `node.yaml` each two seconds,** to notice new addresses. With 1,000 founders that took 2 to 3% of a core. It now compares the bytes first. The idle figure was not measured again.
- **The catalog's leader is the fullest node.** It took 36 to 96% of a core, and was deposed twice in one minute that we looked at. Most of a replica's samples were in answering polls.
- **A link that closes is told to all 4,000 routes.** That was half of the samples of a node which had just been asked for much.
- Making a queue, and purging one, went at about 200 a second.

## Again, with the survey shared out

Build `77a85058`, on other machines of the same kind, with `memoryMb: 768`. One run. The load was again 1,000 messages a second, through two nodes of the first zone and two of the second. All 428,000 passed their checks.

| | Before | Now |
|---|---|---|
| They form | 116 s | 148 s, with the unpacking of their folders |
| `tideq status` | 30 s, and about 900 named as down | **9 to 13 s, and all 1,000 up,** three times. The first also said, amid the start's elections, that nine were out of the asked node's reach. |
| 60,000 queues | Five minutes | 268 s. `status` then warns that the catalog's memory is nearly spent. |
| An idle node, with those queues | 8% of a core on the median machine | **6%,** and 4 to 9 by machine. The target of 5 is still missed. The busiest node took 37%. |
| Sends in calm: p50, and the p99 of each 10 s | 18 to 25 ms, 90 to 220 | 11 to 12 ms, 40 to 150 |
| A key is revoked | 5 s | 9 s, beside the set-up of the load |
| A zone is cut off for 25 s: the slowest send | 1.9 s | 1.0 s |
| It returns | 16 s | 5.5 s, and 171 attempts got 503 |
| A whole zone restarts under the load, for each in turn | Not tried | Ready after 39 to 94 s. The slowest sends took 5.5 s, **31 s** and 6.3 s. |

The 31 s came as the second zone started again. Two of the four nodes that took calls were in it, and 17,000 attempts could not connect. We did not trace that. Those nodes had no warm-up, and each shared eight cores with 36 other JVMs that were starting.
A profile of one such node during the zone's return had SHA-2 and elliptic curves at its top, which fits handshakes with the 333 nodes that came back.
