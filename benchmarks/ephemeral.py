#!/usr/bin/env python3
"""Measures `tideq dev --ephemeral` against its targets, and exits with 1 if a run misses one.

usage: benchmarks/ephemeral.py [RUNS]     It needs boto3, and Linux.
"""

import re
import subprocess
import sys
import time
from pathlib import Path

import boto3

ROOT = Path(__file__).resolve().parent.parent
TIDEQ = ROOT / "bin/tideq"
TARGETS = {"ready_s": 3, "peak_mb": 256, "recreate_ms": 100}
MESSAGES = 2000
RECREATIONS = 20


def peak_mb(pid):
    """The launcher becomes the JVM, so one process is all there is."""
    children = "".join(each.read_text() for each in Path(f"/proc/{pid}/task").glob("*/children"))
    assert not children, f"it has started processes {children}"
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024


def carry_messages(sqs):
    url = sqs.get_queue_url(QueueName="orders")["QueueUrl"]
    for number in range(MESSAGES):
        body = f"{number:04}" * 1024
        sqs.send_message(QueueUrl=url, MessageBody=body)
        (message,) = sqs.receive_message(QueueUrl=url, WaitTimeSeconds=5)["Messages"]
        assert message["Body"] == body
        sqs.delete_message(QueueUrl=url, ReceiptHandle=message["ReceiptHandle"])


def recreate_ms(sqs):
    """The slowest time to delete a queue and create it again."""
    url = sqs.create_queue(QueueName="reused")["QueueUrl"]
    slowest = 0
    for _ in range(RECREATIONS):
        sqs.send_message(QueueUrl=url, MessageBody="left over")
        began = time.monotonic()
        sqs.delete_queue(QueueUrl=url)
        sqs.create_queue(QueueName="reused")
        slowest = max(slowest, time.monotonic() - began)
        assert "Messages" not in sqs.receive_message(QueueUrl=url)
    return 1000 * slowest


def run():
    command = [TIDEQ, "dev", "--ephemeral", "--listen=127.0.0.1:0", "--queues", ROOT / "examples/queues.yaml"]
    began = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as node:
        try:
            endpoint = node.stdout.readline().split()[1]
            figures = {"ready_s": time.monotonic() - began, "ready_mb": peak_mb(node.pid)}
            sqs = boto3.client("sqs", "us-east-1", endpoint_url=endpoint, aws_access_key_id="test", aws_secret_access_key="test")
            figures["recreate_ms"] = recreate_ms(sqs)
            carry_messages(sqs)
            return figures | {"peak_mb": peak_mb(node.pid)}
        finally:
            node.terminate()


def main():
    subprocess.run([TIDEQ, "--version"], check=True)  # This builds it, if need be.
    missed = False
    for _ in range(int(sys.argv[1]) if len(sys.argv) > 1 else 3):
        figures = run()
        misses = [name for name, target in TARGETS.items() if figures[name] > target]
        print(*(f"{name} {value:.2f}" for name, value in figures.items()), *(f"MISSED {name}" for name in misses), sep="  ", flush=True)
        missed |= bool(misses)
    sys.exit(missed)


main()
