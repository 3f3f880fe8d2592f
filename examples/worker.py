#!/usr/bin/env python3
"""A worker that extends its lease while it works: worker.py QUEUE [--lease-seconds 30] [--drain]

A short lease brings a crashed worker's job back soon. Extending it lets a job take as long as it
needs, up to 12 hours. It needs AWS_ENDPOINT_URL_SQS, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and
AWS_DEFAULT_REGION.
"""

import argparse
import json
import logging
import os
import threading
import time

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError, HTTPClientError
from botocore.exceptions import ConnectionError as NoConnection

log = logging.getLogger("worker")


def work(job, lease):
    """Replace this. Check the lease before each step, and make the steps safe to repeat."""
    for _ in range(job["seconds"]):
        lease.check()
        time.sleep(1)


class LeaseLost(Exception):
    """Another worker may have the job now."""


class Lease:
    """Keeps a message hidden from other workers for as long as its `with` block runs."""

    def __init__(self, sqs, url, message, seconds):
        self._extend = lambda: sqs.change_message_visibility(
            QueueUrl=url, ReceiptHandle=message["ReceiptHandle"], VisibilityTimeout=seconds
        )
        self._seconds = seconds
        self._done = threading.Event()
        self._thread = threading.Thread(target=self._keep, daemon=True)

    def __enter__(self):
        # A long poll does not say when its lease began, so start from one whose beginning is known.
        self._renew()
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._done.set()
        self._thread.join()

    def check(self):
        if time.monotonic() >= self._safe_until:
            raise LeaseLost()

    def _renew(self):
        # Counted from before the call, so that this worker's idea of the lease ends first.
        asked = time.monotonic()
        self._extend()
        self._safe_until = asked + self._seconds

    def _keep(self):
        # A third of the lease leaves time for another try.
        while not self._done.wait(self._seconds / 3):
            try:
                self._renew()
            except (BotoCoreError, ClientError) as error:
                log.warning("could not extend the lease: %s", error)
                if isinstance(error, ClientError) and error.response["Error"]["Code"] == "ReceiptHandleIsInvalid":
                    self._safe_until = 0
                    return


def persist(call, **request):
    """Waits out an outage or a limit that outlasts boto3's retries. A wrong key or queue still raises."""
    while True:
        try:
            return call(**request)
        except (NoConnection, HTTPClientError, ClientError) as error:
            if isinstance(error, ClientError) and not will_pass(error.response):
                raise
            log.warning("will try again: %s", error)
            time.sleep(1)


def will_pass(refusal):
    is_limit = refusal["Error"].get("Code") in ("RequestThrottled", "OverLimit")
    return is_limit or refusal["ResponseMetadata"]["HTTPStatusCode"] >= 500


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("queue")
    parser.add_argument("--lease-seconds", type=int, default=30)
    parser.add_argument("--drain", action="store_true", help="stop once no message is visible")
    options = parser.parse_args()
    logging.basicConfig(format="%(message)s")
    log.setLevel(logging.INFO)

    # Before 1.28, boto3 does not read these variables, and would call AWS.
    endpoint = os.environ.get("AWS_ENDPOINT_URL_SQS") or os.environ["AWS_ENDPOINT_URL"]
    # With boto3's own 60 s, a delete on a node that hangs would outlast the lease, and the job would run again.
    sqs = boto3.client("sqs", endpoint_url=endpoint, config=Config(connect_timeout=2, read_timeout=12))
    polls = boto3.client("sqs", endpoint_url=endpoint, config=Config(connect_timeout=2, read_timeout=35))
    url = persist(sqs.get_queue_url, QueueName=options.queue)["QueueUrl"]
    while True:
        messages = persist(
            polls.receive_message,
            QueueUrl=url,
            VisibilityTimeout=options.lease_seconds,
            WaitTimeSeconds=1 if options.drain else 20,
        ).get("Messages", [])
        if not messages and options.drain:
            return
        for message in messages:
            try:
                with Lease(sqs, url, message, options.lease_seconds) as lease:
                    work(json.loads(message["Body"]), lease)
                sqs.delete_message(QueueUrl=url, ReceiptHandle=message["ReceiptHandle"])
                log.info("finished %s", message["MessageId"])
            except Exception:
                # Never hide a refused delete. A failed job comes back when its lease ends.
                log.exception("gave up %s", message["MessageId"])


if __name__ == "__main__":
    main()
