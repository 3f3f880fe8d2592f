"""Calls through a load balancer that names its server in `Served-By`, until the calls go where they should.

The arguments are the endpoint, its authority, and one of:
  led     no call on any of a few queues is forwarded any more, but retries are
  wide    the calls of a queue that was led are spread again once it is wide
  silent  a leader that has not answered for a while gets no more calls than the others
"""

import sys
import time

import boto3

NODES = 3
BODY = '{"QueueUrl": "a decoy"} QueueUrl=another ' * 100

endpoint, authority, goal = sys.argv[1:]
sqs = boto3.client("sqs", endpoint_url=endpoint, verify=authority)


def create(name):
    return sqs.create_queue(QueueName=name)["QueueUrl"]


def headers(answer):
    return answer["ResponseMetadata"]["HTTPHeaders"]


def send(url):
    # Some SDKs put the body before the URL.
    return headers(sqs.send_message(MessageBody=BODY, QueueUrl=url))


def is_led(url):
    answers = [send(url) for _ in range(NODES)] + [headers(sqs.receive_message(QueueUrl=url)) for _ in range(NODES)]
    return not any("tideq-node" in answer for answer in answers)


def await_led(urls):
    while not all([is_led(url) for url in urls]):
        pass


def await_spread(url, pause_seconds):
    servers = []
    while len(set(servers[-NODES:])) < NODES:
        time.sleep(pause_seconds)
        servers.append(send(url)["served-by"])


if goal == "led":
    urls = [create(f"led-{number}") for number in range(6)]
    await_led(urls)
    sqs.meta.events.register("before-send", lambda request, **_: request.headers.update({"amz-sdk-request": "attempt=2"}))
    while is_led(urls[0]):
        pass
elif goal == "wide":
    url = create("wide")
    await_led([url])
    sqs.set_queue_attributes(QueueUrl=url, Attributes={"Width": "2"})
    await_spread(url, 0)
else:
    url = create("silent")
    while "tideq-node" not in send(url):
        pass
    await_spread(url, 0.3)
