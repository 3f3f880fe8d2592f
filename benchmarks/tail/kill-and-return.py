#!/usr/bin/env python3
"""For how long calls take over a second, when a killed node returns under dialling clients. Three minutes.

Three nodes of one core. A closed loop finds their rate, node 3 is killed, and SHARE (0.65) of that rate is offered.
Node 3 starts again. Once it has caught up, the other two stop for HICCUP seconds (0.5), as they do on a host that
withholds CPU. The run watches for WATCH seconds (90) from then.
"""

import re
import time

from rig import CORES, Cluster, Generator, Span, run, say, setting

CLIENTS = "--queues 3000 --threads 2 --connections 12000 --follow-leaders --rate 1 --warmup 0s"


def case(cluster):
    generators = [Generator(cluster, "main", CORES[3:], f"{CLIENTS} --part {part}/2", label=f"part{part}") for part in (1, 2)]

    def seen(start, end):
        for generator in generators:
            generator.between(start)
        return Span([row for generator in generators for row in generator.rows], start, end)

    def slow_seconds(start, seconds):
        spans = (seen(start + at, start + at + 1) for at in range(seconds))
        return [at for at, span in enumerate(spans) if span.slowest >= 1000 or not span.rate]

    for generator in generators:
        generator.change("--window 300")
    for generator in generators:
        generator.started()
    time.sleep(28)
    closed = seen(time.time() - 6, time.time())
    rate = setting("RATE", 0) or round(setting("SHARE", 0.65) * closed.rate)
    say("closed loop", closed)
    cluster.kill(3)
    time.sleep(4)
    for generator in generators:
        generator.change(f"--rate {rate}")
    before, returned = len(cluster.log(3)), time.time()
    cluster.start(3)
    cluster.until(lambda: re.search("warms up|listens for clients", cluster.log(3)[before:]), 120)
    start, watch = time.time(), setting("WATCH", 90)
    cluster.freeze(setting("HICCUP", 0.5), (1, 2))
    for at in range(0, watch, 2):
        time.sleep(max(0, start + at + 2.2 - time.time()))
        span = seen(start + at, start + at + 2)
        say(f"{at + 2:3} s", span, span.where())
    early, slow, whole = slow_seconds(returned, int(start - returned)), slow_seconds(start, watch), seen(returned, time.time())
    return (f"calls over 1 s in {len(slow)} of {watch} s from the hiccup (the last at {slow[-1] + 1 if slow else 0} s), and in"
            f" {len(early)} of the {int(start - returned)} s before; slowest {whole.slowest:.0f} ms; {sum(whole.failed.values())}"
            f" failed attempts; {rate} a second of {closed.rate:.0f}"), generators


run(Cluster([[core] for core in CORES[:3]]), case)
