#!/usr/bin/env python3
"""Prints each queue of a generator's tenants with its number of messages, as the API counts them.

usage: count.py CLUSTER_JSON KEYS_FILE     the file is one in the --keys-dir of `tideq bench`
"""
import hashlib
import hmac
import http.client
import json
import random
import ssl
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

COUNTS = ["ApproximateNumberOfMessages", "ApproximateNumberOfMessagesNotVisible", "ApproximateNumberOfMessagesDelayed"]


def signed_headers(host, key, action, body):
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {"content-type": "application/x-amz-json-1.0", "host": host, "x-amz-date": stamp, "x-amz-target": f"AmazonSQS.{action}"}
    names, scope = ";".join(headers), f"{stamp[:8]}/us-east-1/sqs/aws4_request"
    lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
    request = f"POST\n/\n\n{lines}\n{names}\n{hashlib.sha256(body).hexdigest()}"
    signature = f"AWS4{key['secretKey']}".encode()
    for part in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"):
        signature = hmac.digest(signature, part.encode(), "sha256")
    credential = f"Credential={key['accessKey']}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
    return headers | {"authorization": f"AWS4-HMAC-SHA256 {credential}"}


def count_queues(key):
    host = urlsplit(random.choice(cluster["nodes"])["endpoint"]).netloc
    connection = http.client.HTTPSConnection(host, context=trust, timeout=30)

    def call(action, **members):
        body = json.dumps(members).encode()
        connection.request("POST", "/", body, signed_headers(host, key, action, body))
        answer = connection.getresponse()
        text = answer.read()
        if answer.status != 200:
            sys.exit(f"{action} got {answer.status}: {text.decode()}")
        return json.loads(text)

    return {
        urlsplit(url).path: sum(map(int, call("GetQueueAttributes", QueueUrl=url, AttributeNames=COUNTS)["Attributes"].values()))
        for url in call("ListQueues").get("QueueUrls", [])
    }


if len(sys.argv) != 3:
    sys.exit(__doc__)
cluster, keys = (json.loads(Path(file).read_text()) for file in sys.argv[1:])
trust = ssl.create_default_context(cadata=cluster["caCertificate"])
with ThreadPoolExecutor(8) as pool:
    for counts in pool.map(count_queues, keys.values()):
        for queue in sorted(counts):
            print(queue, counts[queue])
