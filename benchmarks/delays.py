#!/usr/bin/env python3
"""Measures long delays on a cluster of one shard.

usage: benchmarks/delays.py hold [MESSAGES]   heap, failover and restart, as plain messages and as delayed ones
       benchmarks/delays.py wake [MESSAGES]   punctuality through faults, and a neighbour while all are due

It needs boto3, and about 600 bytes of disk a message. `wake` takes 19 minutes, and exits with 1 if a
message is early, or over a second late.
"""

import os
import random
import signal
import sys
import time

from lib.rig import NODES, Cluster

DAY = 24 * 3600
LEAST_LONG_DELAY = 901


def millis_until_counted(cluster, expected):
    began = time.monotonic()
    assert cluster.counts("jobs") == expected
    return round(1000 * (time.monotonic() - began))


def hold(messages, delayed):
    with Cluster() as cluster:
        cluster.call("create_queue", QueueName="jobs")
        batches = [
            [{"DelaySeconds": delayed * random.randrange(DAY, 14 * DAY + 1)} for _ in range(10)]
            for _ in range(1000)
        ]
        cluster.fill("jobs", batches, messages)
        expected = [0, 0, messages] if delayed else [messages, 0, 0]
        leader = cluster.leader()
        found = {"heap_mb": cluster.live_heap_mb(leader)}
        found["count_ms"] = millis_until_counted(cluster, expected)
        leader = cluster.leader()
        cluster.kill(leader)
        found["failover_ms"] = millis_until_counted(cluster, expected)
        cluster.kill(*(node for node in NODES if node != leader))
        cluster.start(*NODES)
        found["restart_ms"] = millis_until_counted(cluster, expected)
        print("delayed:" if delayed else "plain:", found)


def sleep_until(moment):
    time.sleep(max(0, moment - time.monotonic()))


def time_neighbour(cluster, name, seconds):
    millis = []
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        cluster.call("send_message", QueueUrl="neighbour", MessageBody="m")
        millis.append(1000 * (time.monotonic() - began))
    millis.sort()
    median, p99 = millis[len(millis) // 2], millis[len(millis) * 99 // 100]
    print(f"a neighbour's sends {name}: p50 {median:.1f}, p99 {p99:.1f}, most {millis[-1]:.0f} ms")


def wake(messages):
    with Cluster() as cluster:
        for queue in ("jobs", "probes", "neighbour"):
            cluster.call("create_queue", QueueName=queue)
        due = {}
        for delay in range(LEAST_LONG_DELAY, LEAST_LONG_DELAY + 10):
            began = time.monotonic()
            sent = cluster.call("send_message", QueueUrl="probes", MessageBody="m", DelaySeconds=delay)
            due[sent["MessageId"]] = began + delay
        first_due = time.monotonic() + LEAST_LONG_DELAY + 60
        cluster.fill("jobs", [[{"DelaySeconds": LEAST_LONG_DELAY + 60}] * 10], messages)
        last_due = time.monotonic() + LEAST_LONG_DELAY + 60

        for _ in range(3):
            leader = cluster.leader()
            cluster.kill(leader)
            cluster.start(leader)
            cluster.await_whole()
            pause(cluster, [cluster.leader()], time.monotonic() + 5)
            cluster.await_whole()
        cluster.kill(1, 2)
        time.sleep(30)
        cluster.start(1, 2)

        late_millis = []
        while due:
            answer = cluster.call("receive_message", QueueUrl="probes", WaitTimeSeconds=20)
            for message in answer.get("Messages", []):
                late_millis.append(round(1000 * (time.monotonic() - due.pop(message["MessageId"]))))
        print("late by, in ms:", late_millis)

        time_neighbour(cluster, "before", 5)
        # They were sent over some seconds. After an outage that covers those, all are due at once.
        sleep_until(first_due - 2)
        assert cluster.counts("jobs") == [0, 0, messages]
        pause(cluster, [2, 3], last_due + 1)
        cluster.call("send_message", QueueUrl="neighbour", MessageBody="m")
        time_neighbour(cluster, "while they wake", 2)
        print("then all are visible in", millis_until_counted(cluster, [messages, 0, 0]), "ms")
        sys.exit(not all(0 <= each <= 1000 for each in late_millis))


def pause(cluster, nodes, until):
    for node in nodes:
        os.kill(cluster.nodes[node]["pid"], signal.SIGSTOP)
    sleep_until(until)
    for node in nodes:
        os.kill(cluster.nodes[node]["pid"], signal.SIGCONT)


def main():
    match sys.argv[1:]:
        case ["hold", *count]:
            for delayed in (False, True):
                hold(int(count[0]) if count else 100_000_000, delayed)
        case ["wake", *count]:
            wake(int(count[0]) if count else 1_000_000)
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
