// Sends, receives and deletes a message through each node. The SDK checks the digests.
const assert = require("node:assert/strict");
const { SQS, QueueDoesNotExist } = require("@aws-sdk/client-sqs");

async function carry(endpoint) {
  const sqs = new SQS({ endpoint });
  const { QueueUrl } = await sqs.createQueue({ QueueName: "jobs" });
  const MessageBody = `café 🚚 through ${endpoint}`;
  const { MessageId } = await sqs.sendMessage({ QueueUrl, MessageBody });
  const { Messages } = await sqs.receiveMessage({ QueueUrl, WaitTimeSeconds: 20, MessageAttributeNames: [] });
  assert.deepEqual(
    Messages.map((message) => [message.MessageId, message.Body]),
    [[MessageId, MessageBody]],
  );
  await sqs.deleteMessage({ QueueUrl, ReceiptHandle: Messages[0].ReceiptHandle });
  await assert.rejects(sqs.getQueueUrl({ QueueName: "absent" }), QueueDoesNotExist);
  sqs.destroy();
}

async function main() {
  const endpoints = process.env.TIDEQ_ENDPOINTS.split(" ");
  for (const endpoint of endpoints) await carry(endpoint);
  console.log(`carried ${endpoints.length} messages`);
}

main();
