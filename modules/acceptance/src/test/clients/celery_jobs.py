"""Starts a Celery worker, gives it jobs through the SQS transport, and checks that each ran once."""

import os
import pathlib
import subprocess
import sys
import time
from urllib.parse import urlsplit

import boto3
from celery import Celery

JOBS = 20
ENDPOINT = os.environ["TIDEQ_ENDPOINTS"].split()[0]
DONE = pathlib.Path("done.txt").absolute()

app = Celery("celery_jobs", broker=f"sqs://{urlsplit(ENDPOINT).netloc}")
app.conf.broker_transport_options = {"is_secure": False, "region": "us-east-1", "wait_time_seconds": 1}
app.conf.task_acks_late = True


@app.task(name="record")
def record(number):
    with DONE.open("a") as done:
        print(number, file=done)


def unfinished():
    sqs = boto3.client("sqs", endpoint_url=ENDPOINT)
    url = sqs.get_queue_url(QueueName="celery")["QueueUrl"]
    names = ["ApproximateNumberOfMessages", "ApproximateNumberOfMessagesNotVisible"]
    return sum(map(int, sqs.get_queue_attributes(QueueUrl=url, AttributeNames=names)["Attributes"].values()))


def main():
    for number in range(JOBS):
        record.delay(number)
    command = [sys.executable, "-B", "-m", "celery", "-A", "celery_jobs", "worker", "--concurrency=2"]
    environment = dict(os.environ, PYTHONPATH=os.path.dirname(__file__))
    with subprocess.Popen(command, env=environment, stdout=sys.stderr) as worker:
        try:
            deadline = time.monotonic() + 120
            while unfinished():
                assert worker.poll() is None and time.monotonic() < deadline, "the worker did not finish"
                time.sleep(0.2)
        finally:
            worker.terminate()
    assert sorted(map(int, DONE.read_text().split())) == list(range(JOBS))
    print(f"ran {JOBS} jobs once each")


if __name__ == "__main__":
    main()
