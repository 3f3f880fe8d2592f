#!/usr/bin/env python3
"""Counts the receives until a quiet group's message comes, behind another group's backlog.

usage: benchmarks/fair.py [MESSAGES]     It needs boto3, and about 600 bytes of disk a message.

It exits with 1 if that ever takes more than ten receives of one message.
"""

import sys
import time

from lib.rig import NODES, Cluster

MOST_RECEIVES = 10


def probe(cluster, name, fault):
    cluster.call("send_message", QueueUrl="jobs", MessageBody=name, MessageGroupId=name)
    fault()
    began = time.monotonic()
    for receives in range(1, MOST_RECEIVES + 1):
        (message,) = cluster.call("receive_message", QueueUrl="jobs")["Messages"]
        cluster.call("delete_message", QueueUrl="jobs", ReceiptHandle=message["ReceiptHandle"])
        if message["Body"] == name:
            print(f"{name}: receive {receives}, after {1000 * (time.monotonic() - began):.0f} ms")
            return
    sys.exit(f"{name}: not in {MOST_RECEIVES} receives")


def main():
    messages = int(sys.argv[1]) if len(sys.argv) > 1 else 10_000_000
    with Cluster() as cluster:
        cluster.call("create_queue", QueueName="jobs")
        cluster.fill("jobs", [[{"MessageGroupId": "noisy"}] * 10], messages)
        probe(cluster, "first", lambda: None)
        probe(cluster, "second", lambda: None)
        leader = cluster.leader()
        probe(cluster, "failover", lambda: cluster.kill(leader))
        cluster.start(leader)
        cluster.await_whole()
        probe(cluster, "restart", lambda: (cluster.kill(*NODES), cluster.start(*NODES)))
        print("visible, in flight, delayed:", cluster.counts("jobs"))


if __name__ == "__main__":
    main()
