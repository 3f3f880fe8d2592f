// Carries messages with default retries until the file `killed` appears, and then some more.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const { SQS } = require("@aws-sdk/client-sqs");

const WORKERS = 4;
const MESSAGES_EACH_SIDE = 20;

const [name, endpoint] = process.argv.slice(2);
const sqs = new SQS({ endpoint });
const sent = [];
const received = [];

async function carry(QueueUrl, MessageBody) {
  const { MessageId } = await sqs.sendMessage({ QueueUrl, MessageBody });
  sent.push(`${MessageId} ${MessageBody}`);
  const [message] = (await sqs.receiveMessage({ QueueUrl, WaitTimeSeconds: 20 })).Messages;
  received.push(`${message.MessageId} ${message.Body}`);
  await sqs.deleteMessage({ QueueUrl, ReceiptHandle: message.ReceiptHandle });
}

async function work(url, worker) {
  for (let number = 0, left = MESSAGES_EACH_SIDE; left > 0; number++) {
    await carry(url, `${worker}-${number}`);
    if (number === MESSAGES_EACH_SIDE) fs.writeFileSync(`${name}.busy`, "");
    if (fs.existsSync("killed")) left--;
  }
}

async function main() {
  const { QueueUrl } = await sqs.createQueue({ QueueName: name });
  await Promise.all(Array.from({ length: WORKERS }, (_, worker) => work(QueueUrl, worker)));
  assert.deepEqual(sent.sort(), received.sort());
  sqs.destroy();
  console.log("each message once");
}

main();
