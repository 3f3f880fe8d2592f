#!/usr/bin/env python3
"""Records what a host does, as a line of JSON every two seconds, until it is stopped. report.py reads the lines.

usage: sample.py DIR PORT HOST...

It also times the floor under the same load: a synced write in DIR, and a round trip of one byte to each HOST in turn,
where this script must run with the same PORT.
"""
import json
import mmap
import multiprocessing
import os
import socket
import socketserver
import sys
import time
from collections import Counter
from glob import glob
from itertools import cycle
from pathlib import Path

STEP_SECONDS = 2
PROBE_SECONDS = 0.1
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


class Echo(socketserver.BaseRequestHandler):
    def handle(self):
        while byte := self.request.recv(1):
            self.request.send(byte)


def serve_echoes(port):
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    socketserver.ThreadingTCPServer(("", port), Echo).serve_forever()


def time_round_trips(port, hosts, results):
    links = {}
    for host in cycle(hosts):
        time.sleep(PROBE_SECONDS)
        try:
            if host not in links:
                links[host] = socket.create_connection((host, port), timeout=2)
            start = time.monotonic()
            links[host].send(b".")
            if not links[host].recv(1):
                raise ConnectionResetError
            results.put(("trips", round((time.monotonic() - start) * 1000, 1)))
        except OSError:
            links.pop(host, None)


def time_syncs(directory, results):
    file = os.open(Path(directory, "sync-probe"), os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    block = mmap.mmap(-1, 4096)
    while True:
        time.sleep(PROBE_SECONDS)
        start = time.monotonic()
        os.pwrite(file, block, 0)
        os.fdatasync(file)
        results.put(("syncs", round((time.monotonic() - start) * 1000, 1)))


def host_counters():
    ticks = Path("/proc/stat").read_text().split()[1:9]
    counters = Counter({state: int(count) / 100 for state, count in zip(CPU_STATES, ticks)})
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *fields = line.replace(":", " ").split()
        counters[f"{name} bytes"] = int(fields[0]) + int(fields[8])
        counters[f"{name} packets"] = int(fields[1]) + int(fields[9])
    for line in Path("/proc/diskstats").read_text().splitlines():
        name, *fields = line.split()[2:]
        counters[f"{name} read"] = int(fields[2]) * 512
        counters[f"{name} written"] = int(fields[6]) * 512
        counters[f"{name} busy"] = int(fields[9]) / 1000
    return counters


def thread_counters():
    """Seconds that each thread has run, and has waited for a core."""
    threads = {}
    # Path.glob raises if a process ends meanwhile.
    for task in map(Path, glob("/proc/[0-9]*/task/*")):
        try:
            ran, waited, _ = (task / "schedstat").read_text().split()
            name = f"{(task.parents[1] / 'comm').read_text().strip()}/{(task / 'comm').read_text().strip()}"
        except OSError:
            continue
        threads[task.name] = (name, int(ran) / 1e9, int(waited) / 1e9)
    return threads


def record(results):
    then, host, threads = time.time(), host_counters(), thread_counters()
    while True:
        time.sleep(STEP_SECONDS - time.time() % STEP_SECONDS)
        now, new_host, new_threads = time.time(), host_counters(), thread_counters()
        row = {"at": round(now), "trips": [], "syncs": [], "threads": []}
        row["host"] = {name: round(change / (now - then), 3) for name, change in (new_host - host).items()}
        for tid, (name, ran, waited) in new_threads.items():
            _, ran_before, waited_before = threads.get(tid, (name, 0, 0))
            if ran - ran_before > 0.005:
                shares = (round(seconds / (now - then), 3) for seconds in (ran - ran_before, waited - waited_before))
                row["threads"].append([name, *shares])
        while not results.empty():
            kind, millis = results.get()
            row[kind].append(millis)
        print(json.dumps(row, separators=(",", ":")), flush=True)
        then, host, threads = now, new_host, new_threads


def main(directory, port, hosts):
    results = multiprocessing.SimpleQueue()
    for job, *arguments in ((serve_echoes, port), (time_round_trips, port, hosts, results), (time_syncs, directory, results)):
        multiprocessing.Process(target=job, args=arguments, daemon=True).start()
    record(results)


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(sys.argv[1], int(sys.argv[2]), sys.argv[3:])
