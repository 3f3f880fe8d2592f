"""An app's test against a throwaway Tideq: python -m unittest test_orders

It needs boto3, and `tideq` on PATH.
"""

import subprocess
import unittest
from pathlib import Path

import boto3

QUEUES = Path(__file__).with_name("queues.yaml")


class OrdersTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        command = ["tideq", "dev", "--ephemeral", "--listen=127.0.0.1:0", "--queues", QUEUES]
        tideq = cls.enterClassContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        cls.addClassCleanup(tideq.terminate)
        endpoint = tideq.stdout.readline().split()[1]
        cls.sqs = boto3.client(
            "sqs", "us-east-1", endpoint_url=endpoint, aws_access_key_id="test", aws_secret_access_key="test"
        )

    def test_an_order_that_keeps_failing_becomes_a_dead_letter(self):
        orders = self.sqs.get_queue_url(QueueName="orders")["QueueUrl"]
        dead_letters = self.sqs.get_queue_url(QueueName="orders-dlq")["QueueUrl"]
        self.sqs.send_message(QueueUrl=orders, MessageBody="order 7")

        while "Messages" in self.sqs.receive_message(QueueUrl=orders, VisibilityTimeout=0, WaitTimeSeconds=1):
            pass  # A worker that fails, and so never deletes it.

        (message,) = self.sqs.receive_message(QueueUrl=dead_letters, WaitTimeSeconds=10)["Messages"]
        self.assertEqual(message["Body"], "order 7")
