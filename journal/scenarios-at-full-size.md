# The fault scenarios at full size

**A record, and one decision:** leads do not move for balance while an election would be slow.

## Leads that moved over slow links

`stale-reads` (seed 18069) did 13,366 deletes a second of the 20,000 wanted in its last phase, where every round trip takes 600 ms, and some calls got 503 after 8 s.
The cores were half idle. The logs showed up to five elections for each group in 26 s, with no leader found silent.

Node 3 had lost its leads as the slow one of the phase before. Once all were as slow it regained its share, and stand-ins and returns moved leads to even the load.
But a hand-over assumes a quick election. After 200 ms without a stream's leader the state's lead flees to another node, a second later the stream's follows it, and a campaign can time out before its votes are back.
In `SlowNodeTest` the return of two shards took 17 terms, where four would do.

| Option | Verdict |
|---|---|
| Scale the hand-over's and election's timers by the round trip | Not built. Even a perfect hand-over of two groups stops a shard for several round trips, to gain nothing while latency binds. |
| **No move for balance to a node whose round trip is 200 ms or more** | Chosen. The probes already give that figure, and 200 ms is the bound that the steering already assumes. Leads still leave a slow node for a quick one, and one that stops. |

The cost is that leads stay uneven for as long as all links are that slow.
