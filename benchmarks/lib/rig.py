"""A throw-away cluster of three nodes, for the benchmarks in Python."""

import asyncio
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlparse

import boto3
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import BotoCoreError, ClientError

TIDEQ = os.environ.get("TIDEQ", Path(__file__).resolve().parents[2] / "bin/tideq")
NODES = (1, 2, 3)
FILLERS = 3
CONNECTIONS = 128


class Cluster:
    def __init__(self, shards=1):
        self.shards = str(shards)

    def __enter__(self):
        self.dir = tempfile.TemporaryDirectory(prefix="tideq-bench.")
        port = os.environ.get("TIDEQ_PORT", "19324")
        command = [TIDEQ, "dev", "--dir", self.dir.name, "--port", port, "--shards", self.shards]
        self.processes = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True)]
        assert any(line.startswith("ready") for line in self.processes[0].stdout)
        self.file = json.loads(Path(self.dir.name, "cluster.json").read_text())
        self.nodes = {node["id"]: node for node in self.file["nodes"]}
        self.clients = [
            boto3.client(
                "sqs",
                endpoint_url=node["endpoint"],
                region_name="us-east-1",
                aws_access_key_id=self.file["accessKey"],
                aws_secret_access_key=self.file["secretKey"],
                config=Config(retries={"total_max_attempts": 1}),
            )
            for node in self.nodes.values()
        ]
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            process.wait()
        self.dir.cleanup()

    def call(self, action, **members):
        """Tries the nodes in turn, for up to a minute."""
        end = time.monotonic() + 60
        while time.monotonic() < end:
            for client in self.clients:
                try:
                    return getattr(client, action)(**members)
                except ClientError as error:
                    if error.response["ResponseMetadata"]["HTTPStatusCode"] != 503:
                        raise
                except BotoCoreError:
                    pass
            time.sleep(0.05)
        raise TimeoutError(action)

    def counts(self, queue):
        names = ["ApproximateNumberOfMessages" + kind for kind in ("", "NotVisible", "Delayed")]
        found = self.call("get_queue_attributes", QueueUrl=queue, AttributeNames=names)
        return [int(found["Attributes"][name]) for name in names]

    def tideq(self, *arguments):
        command = [TIDEQ, "--cluster", self.dir.name, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def leader(self):
        return json.loads(self.tideq("status", "--json").stdout)["shards"][0]["state"]["leader"]

    def kill(self, *ids):
        for node in ids:
            os.kill(self.nodes[node]["pid"], signal.SIGKILL)

    def start(self, *ids):
        time.sleep(1)  # A killed node holds its directory's lock for a moment.
        for node in ids:
            command = [TIDEQ, "node", "--dir", self.nodes[node]["dir"]]
            quiet = subprocess.DEVNULL
            self.processes.append(subprocess.Popen(command, stdout=quiet, stderr=quiet))
            self.nodes[node]["pid"] = self.processes[-1].pid

    def await_whole(self):
        while any(self.tideq("nodes", "can-stop", node).returncode for node in NODES):
            time.sleep(1)

    def live_heap_mb(self, node):
        pid = self.nodes[node]["pid"]
        jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
        histogram = subprocess.check_output([jcmd, str(pid), "GC.class_histogram"], text=True)
        return int(histogram.split()[-1]) >> 20

    def fill(self, queue, batches, messages):
        """Sends the batches of ten in turn, again and again. An SDK would take an hour."""
        endpoint = self.nodes[self.leader()]["endpoint"]
        requests = [self.signed_batch(endpoint, queue, batch) for batch in batches]
        turns = [range(first, messages // 10, FILLERS) for first in range(FILLERS)]
        began = time.monotonic()
        with ProcessPoolExecutor(FILLERS) as pool:
            list(pool.map(send_all, [endpoint] * FILLERS, [requests] * FILLERS, turns))
        print(f"sent {messages:,} at {messages / (time.monotonic() - began):,.0f} a second")

    def signed_batch(self, endpoint, queue, batch):
        entries = [{"Id": str(i), "MessageBody": "m", **entry} for i, entry in enumerate(batch)]
        body = json.dumps({"QueueUrl": queue, "Entries": entries})
        headers = {
            "Host": urlparse(endpoint).netloc,
            "Content-Type": "application/x-amz-json-1.0",
            "Content-Length": str(len(body)),
            "X-Amz-Target": "AmazonSQS.SendMessageBatch",
        }
        request = AWSRequest("POST", endpoint + "/", headers, body)
        key = Credentials(self.file["accessKey"], self.file["secretKey"])
        SigV4Auth(key, "sqs", "us-east-1").add_auth(request)
        head = "".join(f"{name}: {value}\r\n" for name, value in request.headers.items())
        return f"POST / HTTP/1.1\r\n{head}\r\n{body}".encode()


def send_all(endpoint, requests, turns):
    address = urlparse(endpoint)
    left = iter(turns)

    async def send():
        reader, writer = await asyncio.open_connection(address.hostname, address.port)
        for turn in left:
            head = b" 503 "
            while b" 503 " in head:
                writer.write(requests[turn % len(requests)])
                head = await reader.readuntil(b"\r\n\r\n")
                body = await reader.readexactly(int(re.search(rb"(?i)length: *(\d+)", head)[1]))
            assert body.count(b"MessageId") == 10, body
        writer.close()

    async def run():
        await asyncio.gather(*(send() for _ in range(CONNECTIONS)))

    asyncio.run(run())
