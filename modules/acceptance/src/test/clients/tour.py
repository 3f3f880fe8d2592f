"""Uses every SQS operation that this boto3 knows, with each call on the next node."""

import hashlib
import itertools
import json
import os
import urllib.request

import boto3
from botocore.exceptions import ClientError

TEXT = '<a b="c">\r\n\tcafé + 100% \\ 🚚 & ]]></a> '
ATTRIBUTES = {
    "text": {"DataType": "String", "StringValue": TEXT},
    "raw": {"DataType": "Binary.png", "BinaryValue": bytes(range(256))},
}

clients = [boto3.client("sqs", endpoint_url=url) for url in os.environ["TIDEQ_ENDPOINTS"].split()]
turns = itertools.cycle(clients)
operations = clients[0].meta.method_to_api_mapping
used = set()


def call(operation, **parameters):
    used.add(operation)
    return getattr(next(turns), operation)(**parameters)


def refusal(operation, **parameters):
    try:
        call(operation, **parameters)
    except ClientError as error:
        return error
    raise AssertionError(f"{operation} was not refused")


def attributes(url):
    return call("get_queue_attributes", QueueUrl=url, AttributeNames=["All"])["Attributes"]


def each_node_carries_a_message():
    url = call("create_queue", QueueName="jobs")["QueueUrl"]
    for sqs in clients:
        sent = sqs.send_message(QueueUrl=url, MessageBody=TEXT, MessageAttributes=ATTRIBUTES)
        [message] = sqs.receive_message(QueueUrl=url, AttributeNames=["All"], MessageAttributeNames=["All"])["Messages"]
        assert message["Body"] == TEXT
        assert message["MessageId"] == sent["MessageId"]
        assert message["MD5OfBody"] == sent["MD5OfMessageBody"] == hashlib.md5(TEXT.encode()).hexdigest()
        assert message["MessageAttributes"] == ATTRIBUTES
        assert message["Attributes"]["ApproximateReceiveCount"] == "1"
        sqs.change_message_visibility(QueueUrl=url, ReceiptHandle=message["ReceiptHandle"], VisibilityTimeout=60)
        sqs.delete_message(QueueUrl=url, ReceiptHandle=message["ReceiptHandle"])
    used.update(["send_message", "change_message_visibility", "delete_message"])
    assert "Messages" not in call("receive_message", QueueUrl=url, AttributeNames=[])


def a_retried_send_is_stored_once():
    sqs = boto3.client("sqs", endpoint_url=clients[0].meta.endpoint_url)
    url = call("get_queue_url", QueueName="jobs")["QueueUrl"]
    sqs.meta.events.register_first("needs-retry.sqs.SendMessage", lambda attempts, **_: 0.01 if attempts == 1 else None)
    assert sqs.send_message(QueueUrl=url, MessageBody="once")["ResponseMetadata"]["RetryAttempts"] == 1
    assert attributes(url)["ApproximateNumberOfMessages"] == "1"


def batches_keep_their_order_and_fail_by_entry():
    settings = {"FifoQueue": "true", "ContentBasedDeduplication": "true"}
    url = call("create_queue", QueueName="orders.fifo", Attributes=settings)["QueueUrl"]
    entries = [{"Id": f"e{i}", "MessageBody": f"m{i}", "MessageGroupId": "g"} for i in range(10)]
    assert len(call("send_message_batch", QueueUrl=url, Entries=entries)["Successful"]) == 10
    messages = call("receive_message", QueueUrl=url, MaxNumberOfMessages=10)["Messages"]
    assert [message["Body"] for message in messages] == [f"m{i}" for i in range(10)]

    receipts = [{"Id": "good", "ReceiptHandle": messages[0]["ReceiptHandle"]}, {"Id": "bad", "ReceiptHandle": "nonsense"}]
    changes = [dict(receipt, VisibilityTimeout=60) for receipt in receipts]
    for answer in (
        call("change_message_visibility_batch", QueueUrl=url, Entries=changes),
        call("delete_message_batch", QueueUrl=url, Entries=receipts),
    ):
        assert answer["Successful"] == [{"Id": "good"}]
        assert [(each["Id"], each["Code"], each["SenderFault"]) for each in answer["Failed"]] == [("bad", "ReceiptHandleIsInvalid", True)]
    assert attributes(url)["ApproximateNumberOfMessagesNotVisible"] == "9"
    call("purge_queue", QueueUrl=url)
    assert attributes(url)["ApproximateNumberOfMessagesNotVisible"] == "0"


def a_queue_is_tagged_shared_listed_and_deleted():
    url = call("create_queue", QueueName="managed", tags={"old": "1", "empty": ""})["QueueUrl"]
    call("tag_queue", QueueUrl=url, Tags={"note": TEXT})
    call("untag_queue", QueueUrl=url, TagKeys=["old"])
    assert call("list_queue_tags", QueueUrl=url)["Tags"] == {"empty": "", "note": TEXT}

    call("add_permission", QueueUrl=url, Label="partner", AWSAccountIds=["444455556666"], Actions=["SendMessage"])
    assert json.loads(attributes(url)["Policy"])["Statement"][0]["Sid"] == "partner"
    call("remove_permission", QueueUrl=url, Label="partner")

    assert call("get_queue_url", QueueName="managed")["QueueUrl"].endswith("/managed")
    first = call("list_queues", MaxResults=2)
    assert len(first["QueueUrls"] + call("list_queues", MaxResults=2, NextToken=first["NextToken"])["QueueUrls"]) == 3
    call("delete_queue", QueueUrl=url)
    error = refusal("get_queue_url", QueueName="managed")
    assert type(error).__name__ == "QueueDoesNotExist"
    assert error.response["Error"]["Code"] == "AWS.SimpleQueueService.NonExistentQueue"


def dead_letters_are_configured_and_redriven():
    dead = call("create_queue", QueueName="dead")["QueueUrl"]
    source = call("create_queue", QueueName="source")["QueueUrl"]
    arn = attributes(dead)["QueueArn"]
    policy = json.dumps({"deadLetterTargetArn": arn, "maxReceiveCount": "3"})
    call("set_queue_attributes", QueueUrl=source, Attributes={"RedrivePolicy": policy})
    assert json.loads(attributes(source)["RedrivePolicy"])["maxReceiveCount"] == 3
    [listed] = call("list_dead_letter_source_queues", QueueUrl=dead)["queueUrls"]
    assert listed.endswith("/source")
    if "start_message_move_task" not in operations:
        return
    for i in range(60):
        call("send_message", QueueUrl=dead, MessageBody=f"m{i}")
    task = call("start_message_move_task", SourceArn=arn, DestinationArn=attributes(source)["QueueArn"], MaxNumberOfMessagesPerSecond=1)
    assert call("list_message_move_tasks", SourceArn=arn)["Results"][0]["ApproximateNumberOfMessagesToMove"] == 60
    assert call("cancel_message_move_task", TaskHandle=task["TaskHandle"])["ApproximateNumberOfMessagesMoved"] < 60


def other_forms_of_a_signature_are_accepted():
    endpoint = clients[0].meta.endpoint_url
    for path in "//", "/./", "/sqs/../":
        boto3.client("sqs", endpoint_url=endpoint + path).list_queues()
    dated = boto3.client("sqs", endpoint_url=endpoint)
    # botocore then writes the time there, and sends no X-Amz-Date.
    dated.meta.events.register("before-sign", lambda request, **_: request.headers.add_header("Date", "now"))
    dated.list_queues()
    if dated.meta.service_model.protocol == "query":
        with urllib.request.urlopen(clients[0].generate_presigned_url("list_queues", HttpMethod="GET")) as answer:
            assert b"ListQueuesResult" in answer.read()


each_node_carries_a_message()
other_forms_of_a_signature_are_accepted()
a_retried_send_is_stored_once()
batches_keep_their_order_and_fail_by_entry()
a_queue_is_tagged_shared_listed_and_deleted()
dead_letters_are_configured_and_redriven()
assert used == set(operations), set(operations) - used
print(len(used), "operations in", clients[0].meta.service_model.protocol)
