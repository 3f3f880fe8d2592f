#!/usr/bin/env python3
"""The slowest call after a hiccup that empties the clients' pools. Two minutes.

Three nodes share six cores, as in per-core.sh. At SHARE (0.66) of the closed loop's rate, the pool is cut to what
a warm-up leaves, and all nodes are stopped for HICCUP seconds (0.15). That is done ROUNDS times (3).
"""

import time

from rig import CORES, Cluster, Generator, run, say, setting


def case(cluster):
    generator = Generator(cluster, "main", CORES[6:], "--queues 6000 --threads 3 --rate 5000 --warmup 0s")

    def calm():
        return 0 < generator.between(time.time() - 1).slowest < 150

    generator.change("--window 2048")
    generator.started()
    time.sleep(40)
    closed = generator.between(time.time() - 5)
    rate = setting("RATE", 0) or round(setting("SHARE", 0.66) * closed.rate)
    say("closed loop", closed)
    generator.change(f"--rate {rate}")
    time.sleep(1)
    spans = []
    for _ in range(setting("ROUNDS", 3)):
        cluster.until(calm, 60)
        generator.change(f"--rate {rate} --keep-idle 900")
        time.sleep(2)
        generator.change(f"--rate {rate}")
        time.sleep(1)
        start = time.time()
        cluster.freeze(setting("HICCUP", 0.15))
        time.sleep(3)
        while time.time() < start + 15 and not calm():
            time.sleep(0.5)
        spans.append(generator.between(start))
        say(spans[-1], spans[-1].where())
    return (f"slowest call {[round(span.slowest) for span in spans]} ms; dials {[span.dials for span in spans]};"
            f" {rate} a second of {closed.rate:.0f}"), [generator]


run(Cluster([CORES[:6]] * 3, memory_mb=4096), case)
