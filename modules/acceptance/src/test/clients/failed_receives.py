"""Runs a worker whose first receives fail, as when their retries run out: failed_receives.py WORKER ARGUMENTS"""

import runpy
import sys

import boto3
from botocore.exceptions import ClientError, EndpointConnectionError

failures = [
    EndpointConnectionError(endpoint_url="a node"),
    ClientError({"Error": {"Code": "ServiceUnavailable"}, "ResponseMetadata": {"HTTPStatusCode": 503}}, "Receive"),
    ClientError({"Error": {"Code": "RequestThrottled"}, "ResponseMetadata": {"HTTPStatusCode": 403}}, "Receive"),
]


def fail(**_):
    if failures:
        raise failures.pop()


boto3.setup_default_session()
boto3.DEFAULT_SESSION.events.register("before-call.sqs.ReceiveMessage", fail)
sys.argv.pop(0)
runpy.run_path(sys.argv[0], run_name="__main__")
