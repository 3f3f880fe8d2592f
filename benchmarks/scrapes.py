#!/usr/bin/env python3
"""Times tenants' scrapes, and what they cost the main job.

usage: benchmarks/scrapes.py [QUEUES [RATE]]     It needs boto3.

First one tenant has 20 queues and another all of them, with two messages each on average. Then
the main job runs on as many queues, 20 to a tenant, while they are scraped at each pace in turn.
"""

import gzip
import hmac
import itertools
import json
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

from lib.rig import NODES, TIDEQ, Cluster

# Scrapes a second. 3,000 tenants make 50 at one a minute, and three of 27 nodes get 6 of those.
PACES = (0, 6, 50)
ROUNDS = 4
WINDOW_SECONDS = 10
WARM_SECONDS = 40
OPENER = build_opener(ProxyHandler({}))


def bench(cluster, name, *options):
    keys = Path(cluster.dir.name, name)
    command = [TIDEQ, "--cluster", cluster.dir.name, "bench", "--name", name, "--keys-dir", keys]
    return [*command, *map(str, options)]


def tokens(cluster, name):
    (file,) = Path(cluster.dir.name, name).glob("*.json")
    for key in json.loads(file.read_text()).values():
        digest = hmac.new(key["secretKey"].encode(), b"metrics token", "sha256").hexdigest()
        yield f"{key['accessKey']}.{digest}"


def scrape(cluster, node, token):
    headers = {"Authorization": f"Bearer {token}", "Accept-Encoding": "gzip"}
    request = Request(cluster.nodes[node]["endpoint"] + "/metrics/queues", headers=headers)
    with OPENER.open(request) as answer:
        return answer.read()


def total(page, name):
    found = re.findall(rf"(?m)^tideq_queue_{name}{{.*}} (.*)", gzip.decompress(page).decode())
    return sum(map(float, found))


def time_scrapes(cluster, queues):
    name = f"has{queues}"
    fill = ["--mode", "fill", "--tenants", 1, "--zipf", 0, "--size", 64, "--messages", 2 * queues]
    subprocess.run(bench(cluster, name, *fill, "--queues", queues), check=True, capture_output=True)
    (token,) = tokens(cluster, name)
    millis = []
    for node in 2 * NODES:
        began = time.monotonic()
        page = scrape(cluster, node, token)
        millis.append(round(1000 * (time.monotonic() - began)))
        assert (total(page, "up"), total(page, "visible_messages")) == (queues, 2 * queues)
        time.sleep(0.5)
    print(f"{queues:,} queues: {millis} ms; {len(page):,} bytes, {len(gzip.decompress(page)):,} unpacked")


def cpu_seconds(cluster):
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in cluster.nodes.values()]
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def cores_while_scraping(cluster, targets, pace, seconds):
    began, used = time.monotonic(), cpu_seconds(cluster)
    with ThreadPoolExecutor(16) as pool:
        pages = []
        for i in range(pace * seconds):
            time.sleep(max(0, began + i / pace - time.monotonic()))
            pages.append(pool.submit(scrape, cluster, *next(targets)))
        time.sleep(max(0, began + seconds - time.monotonic()))
    cores = (cpu_seconds(cluster) - used) / (time.monotonic() - began)
    assert all(total(page.result(), "up") == 20 for page in pages)
    return round(cores, 2)


def time_main_job(cluster, queues, rate):
    seconds = WARM_SECONDS + ROUNDS * len(PACES) * WINDOW_SECONDS + 5
    options = ["--queues", queues, "--rate", rate, "--warmup", "10s", "--duration", f"{seconds}s"]
    with subprocess.Popen(bench(cluster, "job", *options), stderr=subprocess.PIPE, text=True) as job:
        assert any(line.startswith("run") for line in job.stderr)
        targets = zip(itertools.cycle(NODES), itertools.cycle(tokens(cluster, "job")))
        cores_while_scraping(cluster, targets, max(PACES), WARM_SECONDS)
        cores = {pace: [] for pace in PACES}
        for pace in ROUNDS * PACES:
            cores[pace].append(cores_while_scraping(cluster, targets, pace, WINDOW_SECONDS))
        job.stderr.read()
    assert job.returncode == 0
    for pace in PACES:
        print(f"{pace} scrapes a second: {cores[pace]} cores")


def main(queues=60_000, rate=10_000):
    with Cluster(shards=32) as cluster:
        time_scrapes(cluster, 20)
        time_scrapes(cluster, queues)
    with Cluster(shards=32) as cluster:
        time_main_job(cluster, queues, rate)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
