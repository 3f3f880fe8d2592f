"""Workers that send and run jobs until the file `stop` appears, and then count the runs.

Each makes the file `N.busy` after a job, and `N.goes-on` after one that it began once `hung` was there.
The arguments are the endpoint, its authority, the number of workers, and maybe a timeout in place of all defaults.
"""

import itertools
import json
import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

JOB_SECONDS = 0.05

endpoint, authority, workers, *timeout = sys.argv[1:]
config = Config(read_timeout=int(timeout[0])) if timeout else None
clients = [boto3.client("sqs", endpoint_url=endpoint, verify=authority, config=config) for _ in range(int(workers))]
runs, errors = [], []


def run_a_job(sqs, body):
    sqs.send_message(QueueUrl="jobs", MessageBody=body)
    for message in sqs.receive_message(QueueUrl="jobs", WaitTimeSeconds=20).get("Messages", []):
        runs.append(message["Body"])
        time.sleep(JOB_SECONDS)
        sqs.delete_message(QueueUrl="jobs", ReceiptHandle=message["ReceiptHandle"])


def work(worker):
    for number in itertools.count():
        if os.path.exists("stop"):
            return
        stage = "goes-on" if os.path.exists("hung") else "busy"
        try:
            run_a_job(clients[worker], f"{worker}-{number}")
            Path(f"{worker}.{stage}").touch()
        except (BotoCoreError, ClientError) as error:
            errors.append(str(error))


with ThreadPoolExecutor(len(clients)) as pool:
    list(pool.map(work, range(len(clients))))
twice = sum(count > 1 for count in Counter(runs).values())
print(json.dumps({"jobs": len(set(runs)), "ranTwice": twice, "errors": Counter(errors)}))
