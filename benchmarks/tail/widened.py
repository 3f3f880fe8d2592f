#!/usr/bin/env python3
"""What a queue carries 10 s after its widening to 4 parts, in turn with one that was created with 4. Three minutes."""

import time

from hot import WIDTH, HotQueue, prepare, seven_nodes
from rig import run


def case(cluster):
    prepare(cluster)
    born, late = HotQueue(cluster, "born", WIDTH), HotQueue(cluster, "late", 1)
    # This leaves keys to look up, and is too little for the cluster to widen the queue by itself.
    late.generator.change("--rate 3000")
    born.closed_rate("(warming)", settle=12)
    late.generator.change("--rate 10")
    controls = [born.closed_rate("control")]
    late.generator.change("--rate 3000")
    time.sleep(2)
    before = late.width()
    late.queue("set", WIDTH)
    widened = []
    for settle in (10, 2):
        widened.append(late.closed_rate("widened", settle))
        controls.append(born.closed_rate("control"))
    first, second = (2 * rate / (controls[turn] + controls[turn + 1]) for turn, rate in enumerate(widened))
    return (f"{first:.0%} after 10 s, {second:.0%} after 26 s; widened {[round(rate) for rate in widened]} a second,"
            f" control {[round(rate) for rate in controls]}; width {before} before, {late.width()} at the end,"
            f" control's {born.width()}"), [born.generator, late.generator]


run(seven_nodes(), case)
