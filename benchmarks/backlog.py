#!/usr/bin/env python3
"""Takes three nodes through the life of a deep backlog, and checks every message.

The steps run in the order given, and each prints one line:

  fill     sends --messages, beside live traffic if only a part is --unread
  settle   waits until they lie in cold files: disk over live bytes, copies, bytes beside a body
  expire   waits until their dedup keys have gone, and prints the same
  restart  kills a node: the time until it serves, and its heap
  rebuild  wipes a node under live traffic: the time to three voters and to three copies
  join     adds a fourth node: the disk that the others get back
  drain    receives and deletes them all, beside live traffic

Each node needs room for the backlog and 3 GB. While one is read, the cold files are dropped from the
page cache, as a terabyte would drop them. See lib/cluster.sh for the environment;
GENERATOR_CORES gives the generators cores of their own.
"""

import argparse
import json
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import contextmanager

from lib.nodes import Nodes

STEPS = ["fill", "settle", "expire", "restart", "rebuild", "join", "drain"]
DEDUP_SECONDS = 340
CALM_SECONDS = 15
SEGMENT_BYTES = 64 << 20


class Live:
    """The main job at a steady rate, through the nodes that stay."""

    def __init__(self, nodes, options):
        self.nodes = nodes
        self.timeline = nodes.dir / "timeline.jsonl"
        self.stop_file = nodes.dir / "stop"
        self.timeline.unlink(missing_ok=True)
        self.stop_file.unlink(missing_ok=True)
        self.run = nodes.begin_bench(
            *("--rate", options.live_rate, "--size", options.live_size),
            *("--queues", options.queues, "--via", "1,2"),
            *("--warmup", "10s", "--duration", "10h"),
            *("--timeline", self.timeline, "--stop-file", self.stop_file),
        )
        nodes.until(lambda: self.timeline.exists() and self.timeline.stat().st_size)
        time.sleep(options.warm_seconds + CALM_SECONDS)
        self.calm = self.sends(time.time() - CALM_SECONDS)

    def sends(self, since):
        """Their p50 and p99 from that time until now."""
        micros = Counter()
        for line in self.timeline.read_text().split("\n")[:-1]:
            row = json.loads(line)
            if row["atMillis"] > since * 1000:
                micros.update({int(k): n for k, n in row["healthy"]["send"]["histogram"].items()})
        ordered = sorted(micros.elements())
        return "/".join(f"{ordered[int(len(ordered) * share)] / 1000:.1f}" for share in (0.5, 0.99))

    def end(self):
        self.stop_file.touch()
        self.nodes.end_bench(self.run)


class Backlog:
    def __init__(self, nodes, options):
        self.nodes = nodes
        self.options = options
        self.filled_at = time.monotonic()
        self.live = None
        self.workload = [
            *("--messages", options.messages, "--queues", options.queues, "--body", "random"),
            *("--size", options.size, "--batch", options.batch),
            *(["--unencrypted"] if options.unencrypted else []),
        ]

    def fill(self):
        options = self.options
        rate = options.live_rate * options.unread // (100 - options.unread or 1)
        if options.unread < 100:
            self.begin_live()
        paced = ["--rate", rate, "--warmup", "1s"] if self.live else []
        report = self.nodes.end_bench(self.nodes.begin_bench("--mode", "fill", *self.workload, *paced))
        self.filled_at = time.monotonic()
        disk = self.nodes.metrics()
        self.end_live()
        return (
            f"{report['messagesPerSecond']:,}/s, {report['serverCpu']['microsPerMessage']} us each;"
            f" disk/live {disk['disk_used_bytes'] / disk['disk_live_bytes']:.2f} under load"
        )

    def settle(self):
        def is_settled():
            disk = self.nodes.metrics()
            in_log = disk["disk_live_bytes"] - disk["disk_cold_bytes"]
            return disk["disk_cold_bytes"] and in_log <= 3 * SEGMENT_BYTES

        self.nodes.until(is_settled, pause=1)
        took = time.monotonic() - self.filled_at
        time.sleep(12)  # Two checkpoints free the last segments.
        return f"{took:.0f} s; {self.room()}"

    def expire(self):
        time.sleep(max(0, self.filled_at + DEDUP_SECONDS - time.monotonic()))
        return self.room()

    def room(self):
        disk = self.nodes.metrics()
        copies = 3 * self.options.messages
        live = disk["disk_live_bytes"]
        pages = sum(file.stat().st_size for file in self.nodes.dir.glob("node?/data/pages/*.sst"))
        return (
            f"{live / 3e9:.2f} GB a node; disk/live {disk['disk_used_bytes'] / live:.2f};"
            f" copies {disk['log_evacuated_bytes'] / live:.2f}; beside a body"
            f" {live / copies - self.options.size:.0f} B, and {pages / copies:.0f} B of pages"
        )

    def restart(self):
        self.nodes.kill(3)
        self.nodes.evict("*/*")
        began = time.monotonic()
        self.nodes.start(3)
        self.nodes.until(lambda: self.nodes.is_ready(3), pause=0.1)
        return f"{time.monotonic() - began:.1f} s; heap {self.nodes.live_heap_mb(3)} MB"

    def rebuild(self):
        def count_trusted():
            return (nodes.dir / "node3.log").read_text().count("is trusted in group")

        nodes = self.nodes
        self.begin_live()
        groups = nodes.get(3, "/metrics").count("\ntideq_group_suspect{")
        trusted = count_trusted()
        wanted = nodes.metrics(3)["disk_live_bytes"]
        nodes.wipe(3)
        time.sleep(3)  # The failover is no part of the rebuild.
        donors = nodes.cpu_seconds(1) + nodes.cpu_seconds(2)
        with self.evicting():
            began = time.time()
            nodes.start(3)
            # The metrics of groups may be five seconds old.
            nodes.until(lambda: count_trusted() >= trusted + groups, pause=0.1)
            voting = time.time()
            nodes.until(lambda: (own := nodes.metrics(3)) and not own["disk_expected_bytes"])
            ended = time.time()
        donors = nodes.cpu_seconds(1) + nodes.cpu_seconds(2) - donors
        sends = self.live_sends(began)
        nodes.until(lambda: not nodes.metrics(3)["bodies_missing"], seconds=10)
        return (
            f"votes {voting - began:.1f} s, whole {ended - began:.1f}:"
            f" {wanted / 1e6 / (ended - began):.0f} MB/s; CPU {nodes.cpu_seconds(3):.0f} s,"
            f" donors' {donors:.0f}{sends}"
        )

    def join(self):
        nodes = self.nodes
        self.end_live()
        before = nodes.metrics()["disk_used_bytes"]
        began = time.monotonic()
        nodes.join(4)
        nodes.until(lambda: nodes.metrics(4)["disk_live_bytes"], pause=1)
        nodes.until(self.has_stopped_moving, pause=0)
        moved = nodes.metrics(4)["disk_live_bytes"]
        freed = before - nodes.metrics(1, 2, 3)["disk_used_bytes"]
        return f"{moved / 1e9:.2f} GB within {time.monotonic() - began:.0f} s; freed {freed / moved:.0%}"

    def has_stopped_moving(self):
        before = self.nodes.metrics(4)["disk_live_bytes"]
        time.sleep(20)
        return before == self.nodes.metrics(4)["disk_live_bytes"]

    def drain(self):
        nodes = self.nodes
        self.begin_live()
        reads = nodes.metrics()["log_cold_reads"]
        read_bytes = nodes.device_read_bytes()
        paced = ["--rate", self.options.drain_rate] if self.options.drain_rate else []
        with self.evicting():
            report = nodes.end_bench(nodes.begin_bench("--mode", "drain", *self.workload, *paced))
        messages = self.options.messages
        return (
            f"{report['messagesPerSecond']:,}/s, {report['serverCpu']['microsPerMessage']} us each;"
            f" {(nodes.metrics()['log_cold_reads'] - reads) / messages:.3f} reads and"
            f" {(nodes.device_read_bytes() - read_bytes) / messages:,.0f} B each"
            f"{self.live_sends(time.time() - report['seconds'] - 1)}"
        )

    def begin_live(self):
        if self.options.live_rate and not self.live:
            self.live = Live(self.nodes, self.options)

    def live_sends(self, since):
        return f"; live p50/p99 {self.live.calm} -> {self.live.sends(since)} ms" if self.live else ""

    def end_live(self):
        if self.live:
            self.live.end()
        self.live = None

    @contextmanager
    def evicting(self):
        def evict():
            while not ended.wait(0.5):
                self.nodes.evict("log/*.cold")

        ended = threading.Event()
        self.nodes.evict("*/*")
        threading.Thread(target=evict, daemon=True).start()
        yield
        ended.set()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("steps", nargs="+", choices=STEPS, metavar="STEP")
    parser.add_argument("--messages", type=int, default=1_000_000)
    parser.add_argument("--size", type=int, default=4096)
    parser.add_argument("--batch", type=int, default=1)
    parser.add_argument("--queues", type=int, default=3000)
    parser.add_argument("--unencrypted", action="store_true")
    parser.add_argument("--live-rate", type=int, default=0, help="messages a second")
    parser.add_argument("--live-size", type=int, default=4096)
    parser.add_argument("--unread", type=int, default=100, help="the fill's percentage of all messages")
    parser.add_argument("--drain-rate", type=int, default=0, help="as fast as it can without this")
    parser.add_argument("--warm-seconds", type=int, default=30, help="of live traffic, before it is timed")
    parser.add_argument("--memory-mb", type=int, default=4096, help="for each node")
    parser.add_argument("--dir", help="keep the cluster here, or go on with the one that is here")
    options = parser.parse_args()
    if not 0 < options.unread <= 100 or (options.unread < 100 and not options.live_rate):
        parser.error("--unread must be from 1 to 100, and below 100 needs --live-rate")
    return options


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(prefix="tideq-bench.") as scratch:
        with Nodes(options.dir or scratch, options.memory_mb) as nodes:
            nodes.until(lambda: all(map(nodes.is_ready, nodes.processes)))
            nodes.until(lambda: not any(map(nodes.metrics().get, ("group_suspect", "bodies_missing"))))
            backlog = Backlog(nodes, options)
            for step in options.steps:
                print(f"{step}: {getattr(backlog, step)()}", flush=True)
                nodes.check_running()
            backlog.end_live()


if __name__ == "__main__":
    main()
