"""Uses every operation of SNS that Tideq serves, and holds each refusal against botocore's model."""

import json

import boto3
from botocore.exceptions import ClientError

sns, sqs = boto3.client("sns"), boto3.client("sqs")
succeeded = set()


def note(model, parsed, **_):
    if "Error" not in parsed:
        succeeded.add(model.name)


def refused(code, call, **request):
    try:
        call(**request)
    except ClientError as error:
        shapes = sns.meta.service_model.operation_model(error.operation_name).error_shapes
        statuses = {shape.error_code: shape.metadata["error"]["httpStatusCode"] for shape in shapes}
        assert error.response["Error"]["Code"] == code, error
        assert error.response["ResponseMetadata"]["HTTPStatusCode"] == {"InvalidAction": 400, **statuses}[code], error
    else:
        raise AssertionError(f"{request} was not refused")


sns.meta.events.register("after-call", note)
assert sns.list_topics()["Topics"] == []
topic = sns.create_topic(Name="invoices", Attributes={"DisplayName": "A & B"}, Tags=[{"Key": "a", "Value": ""}])["TopicArn"]
assert sns.create_topic(Name="invoices", Tags=[])["TopicArn"] == topic
assert sns.list_topics()["Topics"] == [{"TopicArn": topic}]
refused("InvalidParameter", sns.create_topic, Name="invoices", Attributes={"DisplayName": "C"})
refused("InvalidParameter", sns.create_topic, Name="routes.fifo")
refused("InvalidParameter", sns.create_topic, Name="a b")

default = sns.get_topic_attributes(TopicArn=topic)["Attributes"]["Policy"]
sns.set_topic_attributes(TopicArn=topic, AttributeName="Policy", AttributeValue=default)
sns.add_permission(TopicArn=topic, Label="partner", AWSAccountId=["123456789012"], ActionName=["Publish"])
sns.remove_permission(TopicArn=topic, Label="partner")
attributes = sns.get_topic_attributes(TopicArn=topic)["Attributes"]
assert (attributes["DisplayName"], json.loads(attributes["Policy"])) == ("A & B", json.loads(default))
refused("InvalidParameter", sns.set_topic_attributes, TopicArn=topic, AttributeName="ArchivePolicy", AttributeValue="{}")

sns.tag_resource(ResourceArn=topic, Tags=[{"Key": "team", "Value": "billing"}])
sns.untag_resource(ResourceArn=topic, TagKeys=["a"])
assert sns.list_tags_for_resource(ResourceArn=topic)["Tags"] == [{"Key": "team", "Value": "billing"}]
refused("ResourceNotFound", sns.list_tags_for_resource, ResourceArn=topic + "2")

url = sqs.create_queue(QueueName="billing")["QueueUrl"]
queue = sqs.get_queue_attributes(QueueUrl=url, AttributeNames=["QueueArn"])["Attributes"]["QueueArn"]
refused("InvalidParameter", sns.subscribe, TopicArn=topic, Protocol="email", Endpoint="nobody@example.invalid")
refused("InvalidParameter", sns.subscribe, TopicArn=topic, Protocol="sqs", Endpoint=queue + "2")
refused("NotFound", sns.subscribe, TopicArn=topic + "2", Protocol="sqs", Endpoint=queue)
refused("InvalidAction", sns.list_platform_applications)
arn = sns.subscribe(TopicArn=topic, Protocol="sqs", Endpoint=queue)["SubscriptionArn"]
sns.set_subscription_attributes(SubscriptionArn=arn, AttributeName="FilterPolicy", AttributeValue='{"to": ["eu"]}')
refused("InvalidParameter", sns.set_subscription_attributes, SubscriptionArn=arn, AttributeName="FilterPolicy", AttributeValue='{"to": 1}')
assert sns.get_subscription_attributes(SubscriptionArn=arn)["Attributes"]["FilterPolicyScope"] == "MessageAttributes"
listed = sns.list_subscriptions()["Subscriptions"]
assert listed == sns.list_subscriptions_by_topic(TopicArn=topic)["Subscriptions"] and listed[0]["Endpoint"] == queue

to_eu = {"to": {"DataType": "String.Array", "StringValue": '["us", "eu"]'}}
sns.publish(TopicArn=topic, MessageStructure="json", Message='{"default": "a", "sqs": "b"}', MessageAttributes=to_eu)
assert json.loads(sqs.receive_message(QueueUrl=url, WaitTimeSeconds=20)["Messages"][0]["Body"])["Message"] == "b"
good, bad = {"Id": "good", "Message": "c"}, {"Id": "bad", "Message": "d", "Subject": "two\nlines"}
batch = sns.publish_batch(TopicArn=topic, PublishBatchRequestEntries=[good, bad])
assert [batch["Successful"][0]["Id"], batch["Failed"][0]["Code"]] == ["good", "InvalidParameter"]
for code, entries in {
    "EmptyBatchRequest": [],
    "BatchEntryIdsNotDistinct": [good, good],
    "InvalidBatchEntryId": [{"Id": "a b", "Message": "c"}],
    "TooManyEntriesInBatchRequest": [{"Id": str(i), "Message": "c"} for i in range(11)],
    "BatchRequestTooLong": [{"Id": str(i), "Message": "c" * 200_000} for i in range(6)],
}.items():
    refused(code, sns.publish_batch, TopicArn=topic, PublishBatchRequestEntries=entries)

for _ in range(2):
    sns.unsubscribe(SubscriptionArn=arn)
    sns.delete_topic(TopicArn=topic)
refused("NotFound", sns.publish, TopicArn=topic, Message="late")
print(f"{len(succeeded)} operations")
