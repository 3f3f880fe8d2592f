"""Reads a queue's metrics from CloudWatch, in whichever protocol this boto3 speaks."""
import datetime
import os

import boto3
from botocore.exceptions import ClientError

endpoint = os.environ["AWS_ENDPOINT_URL"]
sqs = boto3.client("sqs", endpoint_url=endpoint)
cloudwatch = boto3.client("cloudwatch", endpoint_url=endpoint)

url = sqs.create_queue(QueueName="measured")["QueueUrl"]
for number in range(3):
    sqs.send_message(QueueUrl=url, MessageBody=str(number))

listed = cloudwatch.list_metrics(
    Namespace="AWS/SQS", Dimensions=[{"Name": "QueueName", "Value": "measured"}]
)["Metrics"]
assert len(listed) == 7, listed
# Unlike a count, a level outlasts a change of leader.
visible = next(metric for metric in listed if metric["MetricName"] == "ApproximateNumberOfMessagesVisible")

now = datetime.datetime.now(datetime.timezone.utc)
hour = {"StartTime": now - datetime.timedelta(minutes=30), "EndTime": now + datetime.timedelta(minutes=30)}
[point] = cloudwatch.get_metric_statistics(
    **visible, **hour, Period=3600, Statistics=["Maximum"], ExtendedStatistics=["p100"]
)["Datapoints"]
assert point["Maximum"] == 3 and point["ExtendedStatistics"]["p100"] == 3, point
assert point["Timestamp"] == hour["StartTime"].replace(second=0, microsecond=0), point

queries = [
    {"Id": f"q{n}", "Label": "<&>", "ReturnData": True, "MetricStat": {"Metric": visible, "Period": 60, "Stat": "Sum", "Unit": "Count"}}
    for n in range(500)
]
results = cloudwatch.get_metric_data(MetricDataQueries=queries, **hour)["MetricDataResults"]
assert [(r["Label"], r["Values"][0], r["StatusCode"]) for r in results] == [("<&>", 3, "Complete")] * 500, results[0]
assert abs(results[0]["Timestamps"][0] - now) < datetime.timedelta(minutes=2), results[0]

try:
    cloudwatch.list_metrics(NextToken="not a token")
    raise AssertionError("a made-up token was taken")
except ClientError as error:
    assert error.response["Error"]["Code"] == "InvalidNextToken", error.response

print("ok")
