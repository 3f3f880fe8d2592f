"""Runs a worker with a boto3 that, as before 1.28, takes no endpoint from the environment: old_boto3.py WORKER ARGUMENTS

Where that one would turn to AWS, this one raises an error.
"""

import runpy
import sys

import boto3

make_client = boto3.client


def client(service, *, endpoint_url, **options):
    return make_client(service, endpoint_url=endpoint_url, **options)


boto3.client = client
sys.argv.pop(0)
runpy.run_path(sys.argv[0], run_name="__main__")
