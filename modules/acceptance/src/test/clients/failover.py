"""Carries messages with default retries until the file `killed` appears, and then some more."""

import itertools
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3

WORKERS = 4
MESSAGES_EACH_SIDE = 20

name, endpoint = sys.argv[1:]
sqs = boto3.client("sqs", endpoint_url=endpoint)
url = sqs.create_queue(QueueName=name)["QueueUrl"]
sent, received = [], []


def carry(body):
    sent.append((sqs.send_message(QueueUrl=url, MessageBody=body)["MessageId"], body))
    [message] = sqs.receive_message(QueueUrl=url, WaitTimeSeconds=20)["Messages"]
    received.append((message["MessageId"], message["Body"]))
    sqs.delete_message(QueueUrl=url, ReceiptHandle=message["ReceiptHandle"])


def work(worker):
    left = MESSAGES_EACH_SIDE
    for number in itertools.count():
        carry(f"{worker}-{number}")
        if number == MESSAGES_EACH_SIDE:
            Path(f"{name}.busy").touch()
        left -= os.path.exists("killed")
        if left == 0:
            return


with ThreadPoolExecutor(WORKERS) as pool:
    list(pool.map(work, range(WORKERS)))
assert sorted(sent) == sorted(received)
print("each message once")
