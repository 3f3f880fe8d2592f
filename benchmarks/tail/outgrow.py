#!/usr/bin/env python3
"""The worst send p99 of any 5 s, as an open loop outgrows one shard with nothing set by hand. Four minutes.

The load climbs to RATE in RAMP seconds (20), and stays for WATCH (75). Without RATE, it is 1.15 times what another
narrow queue carries. Only a build that is slow to widen can measure that, so compare builds at one RATE.
"""

import time

from hot import HotQueue, prepare, seven_nodes
from rig import run, say, setting


def case(cluster):
    prepare(cluster)
    rate, ramp, watch = setting("RATE", 0), setting("RAMP", 20), setting("WATCH", 75)
    if not rate:
        narrow = HotQueue(cluster, "narrow", 1)
        rate = round(1.15 * narrow.closed_rate("narrow", settle=8))
        say(f"RATE={rate} from a width of {narrow.width()}")
        narrow.generator.finish()
    hot = HotQueue(cluster, "late", 1)
    time.sleep(5)
    start, widened = time.time(), "never"
    for second in range(1, ramp + watch + 1):
        if second <= ramp:
            hot.generator.change(f"--rate {rate * second // ramp}")
        hot.watch(f"{second} s", max(0, start + second - time.time()))
        if widened == "never" and cluster.grep("Widening queue"):
            widened = f"at {second} s"
    spans = [hot.generator.between(start + at, start + at + 5) for at in range(0, ramp + watch, 5)]
    tails = [round(span.send(.99)) for span in spans]
    whole = hot.generator.between(start)
    return (f"worst p99 {max(tails)} ms at {rate} a second; by 5 s {' '.join(map(str, tails))}; slowest {whole.slowest:.0f} ms;"
            f" at most {max(span.backlog for span in spans)} behind; {sum(whole.failed.values())} failed attempts;"
            f" widened {widened}, width {hot.width()}"), [hot.generator]


run(seven_nodes(), case)
