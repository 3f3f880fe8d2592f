"""Move tasks in the Query protocol. No boto3 at hand speaks it and knows them, so it only signs."""

import json
import os
import urllib.parse
import urllib.request
from xml.etree import ElementTree

import boto3
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest

endpoint = os.environ["TIDEQ_ENDPOINTS"].split()[0]
sqs = boto3.client("sqs", endpoint_url=endpoint)


def query(action, **parameters):
    form = urllib.parse.urlencode({"Action": action, "Version": "2012-11-05", **parameters}).encode()
    request = AWSRequest("POST", endpoint + "/", {"Content-Type": "application/x-www-form-urlencoded"}, form)
    SigV4Auth(boto3.Session().get_credentials(), "sqs", "us-east-1").add_auth(request)
    with urllib.request.urlopen(urllib.request.Request(request.url, form, dict(request.headers))) as answer:
        return ElementTree.parse(answer).find(f"{{*}}{action}Result")


def create(name, **attributes):
    url = sqs.create_queue(QueueName=name, Attributes=attributes)["QueueUrl"]
    return url, sqs.get_queue_attributes(QueueUrl=url, AttributeNames=["QueueArn"])["Attributes"]["QueueArn"]


dead_url, dead = create("dead")
source_url, source = create("source", RedrivePolicy=json.dumps({"deadLetterTargetArn": dead, "maxReceiveCount": 1}))
for i in range(60):
    sqs.send_message(QueueUrl=dead_url, MessageBody=f"m{i}")

started = query("StartMessageMoveTask", SourceArn=dead, DestinationArn=source, MaxNumberOfMessagesPerSecond=1)
handle = started.findtext("{*}TaskHandle")
assert sqs.receive_message(QueueUrl=source_url, WaitTimeSeconds=20)["Messages"][0]["Body"] == "m0"

[task] = query("ListMessageMoveTasks", SourceArn=dead, MaxResults=10).findall("{*}ListMessageMoveTasksResultEntry")
expected = {
    "TaskHandle": handle,
    "Status": "RUNNING",
    "SourceArn": dead,
    "DestinationArn": source,
    "MaxNumberOfMessagesPerSecond": "1",
    "ApproximateNumberOfMessagesToMove": "60",
}
assert {name: task.findtext("{*}" + name) for name in expected} == expected

assert int(query("CancelMessageMoveTask", TaskHandle=handle).findtext("{*}ApproximateNumberOfMessagesMoved")) < 60
print("started, listed and cancelled")
