"""Purges a queue from 127.0.9.9, claiming to be 192.0.2.7: forged.py HOST_NAME PORT CA_FILE QUEUE"""

import http.client
import json
import ssl
import sys

import botocore.session
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest

name, port, authority, queue = sys.argv[1:]
body = json.dumps({"QueueUrl": queue})
headers = {"X-Amz-Target": "AmazonSQS.PurgeQueue", "Content-Type": "application/x-amz-json-1.0", "Host": name}
request = AWSRequest("POST", f"https://{name}/", headers, body)
SigV4Auth(botocore.session.get_session().get_credentials(), "sqs", "us-east-1").add_auth(request)
trust = ssl.create_default_context(cafile=authority)
link = http.client.HTTPSConnection("127.0.0.1", int(port), context=trust, source_address=("127.0.9.9", 0))
link.request("POST", "/", body, {**request.headers, "X-Forwarded-For": "192.0.2.7"})
answer = link.getresponse()
assert answer.status == 200, (answer.status, answer.read())
