"""A cluster in which one shard's thread is the limit, as on large nodes, and a queue that keeps it busy.

Nodes 1 to 4 hold all shards, each on a core that it shares with a busy loop. Nodes 5 to 7 are drained, and take all calls.
"""

import json
import re
import subprocess
import time

from rig import CORES, TIDEQ, Cluster, Generator, pinned, say

GATES, WIDTH = (5, 6, 7), 4
CLIENTS = "--via 5,6,7 --http2 1 --threads 3 --connections 8192 --warmup 0s --size 4096"
CLOSED = "--window 2600"


def seven_nodes():
    return Cluster([[core] for core in CORES[:7]], memory_mb=2560, init=("--shards", "16"))


def prepare(cluster):
    for wait in ((), ("--wait",)):
        for node in GATES:
            cluster.tideq("nodes", "drain", node, *wait)
    # Its widened queues have the nodes compile the look-ups too.
    warm = Generator(cluster, "warm", CORES[7:], f"--queues 20 --width 4 --rate 1000 {CLIENTS}").started()
    warm.change("--window 1300")
    time.sleep(35)
    warm.finish()
    for core in CORES[:4]:
        cluster.others.append(subprocess.Popen([*pinned([core]), "sh", "-c", "while :; do :; done"]))


class HotQueue:
    """A tenant with one queue, and its generator."""

    def __init__(self, cluster, name, width):
        self.cluster, self.name = cluster, name
        # This only makes the tenant.
        Generator(cluster, name, CORES[7:], "--queues 1 --fifo 1 --rate 10 --warmup 0s --duration 1s --threads 1",
                  endless=False, label=f"{name}-tenant").process.wait()
        key = json.loads(next((cluster.dir / "keys").glob(f"{name}-*.json")).read_text())["0"]
        self.file = cluster.dir / f"as-{name}.json"
        self.file.write_text(json.dumps({**json.loads((cluster.dir / "cluster.json").read_text()), **key}))
        self.tenant = re.search(rf"^{name}-\S+", cluster.tideq("tenant", "list"), re.M)[0]
        self.queue("create", width)
        self.generator = Generator(cluster, name, CORES[7:], f"--queues 1 --rate 10 {CLIENTS}").started()

    def queue(self, verb, width):
        subprocess.run([TIDEQ, "--cluster", self.file, "queue", verb, "queue-0", "--width", str(width)],
                       check=True, stdout=subprocess.DEVNULL)

    def width(self):
        info = json.loads(self.cluster.tideq("queue", "info", f"{self.tenant}/queue-0", "--json"))
        return len(next(value for value in info.values() if isinstance(value, list)))

    def watch(self, label, seconds):
        start = time.time()
        time.sleep(seconds)
        span = self.generator.between(start)
        say(f"{label:9} {span}")
        return span

    def closed_rate(self, label, settle=2, seconds=6):
        self.generator.change(CLOSED)
        time.sleep(settle)
        span = self.watch(label, seconds)
        self.generator.change("--rate 10")
        return span.rate
