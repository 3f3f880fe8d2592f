"""Runs a worker whose first delete is never answered, and prints how long it waited: hung_delete.py WORKER ARGUMENTS"""

import runpy
import socket
import sys
import time

import boto3

hung_node = socket.create_server(("127.0.0.1", 0))
attempts = []


def divert_first(request, **_):
    attempts.append(time.monotonic())
    if len(attempts) == 1:
        request.url = f"http://127.0.0.1:{hung_node.getsockname()[1]}/"


boto3.setup_default_session()
boto3.DEFAULT_SESSION.events.register("before-send.sqs.DeleteMessage", divert_first)
sys.argv.pop(0)
runpy.run_path(sys.argv[0], run_name="__main__")
print(attempts[1] - attempts[0])
