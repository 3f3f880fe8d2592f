// One queue: its counts, its messages without receiving them, and what its owner can do to it.

import { Repeated } from "./api.js";
import { confirmDialog, sendDialog } from "./dialogs.js";
import { announce, field, h, queueLink, retract, tile, update } from "./dom.js";
import { DEPTH_LABELS, age, count, depth } from "./format.js";
import { historyCharts } from "./history.js";
import { live } from "./live.js";
import { messageList } from "./messages.js";

const POLL_MILLIS = 3_000;
const SOURCES_POLL_MILLIS = 7_000;
const SOURCES_SHOWN = 10;

const PURGE =
  "This destroys every message in the queue, for good. Dedup IDs outlive it: a message that is sent again " +
  "within 5 minutes of its first send, with its ID or by content, is acknowledged and dropped.";
const REDRIVE =
  "Each message gets a new ID, and is run again. With no destination it goes back to the queue that it came " +
  "from. A key with a prefix needs a destination, and so does a message that was sent straight here.";
const REDRIVE_FAILURES = {
  CouldNotDetermineMessageSource: "Some messages came from no other queue. Redrive again with a destination.",
  CouldNotReadMessage: "No replica could read some messages.",
  "AWS.SimpleQueueService.NonExistentQueue": "A queue that they go to is gone. Redrive again with a destination.",
};

export function queueView(session, signal, name) {
  // A bare name stands for the caller's own queue, so nothing needs to succeed before the page is drawn.
  const call = (action, request, unsettled) => session.call(action, { QueueUrl: name, ...request }, unsettled);
  let ownArn;

  /** It asks once, or a failure here would pass for that of an attempt which is in doubt. */
  async function arnOf(queueName) {
    try {
      ownArn ??= (await call("GetQueueAttributes", { AttributeNames: ["QueueArn"] })).Attributes.QueueArn;
    } catch (error) {
      throw new Error(`Nothing was changed, since the queue could not be read first. ${error.message}`);
    }
    return ownArn.slice(0, -name.length) + queueName;
  }

  return h("div", { class: "stack" }, h("a", { href: "#/" }, "← Queues"), ...sections({ name, call, arnOf }, signal));
}

function sections(queue, signal) {
  const quoted = `“${queue.name}”`;
  const began = `Began to redrive ${quoted}.`;
  const figures = h("div", { class: "stack" });
  const sources = h("p", { class: "quiet", hidden: "" });
  const messages = messageList(queue, signal);

  const attributes = async (...AttributeNames) =>
    (await queue.call("GetQueueAttributes", { AttributeNames })).Attributes;

  async function measure() {
    const all = await attributes("All");
    // A key without the right to manage cannot see redrives, and needs no error about that.
    const { Results = [] } = await queue
      .call("ListMessageMoveTasks", { SourceArn: all.QueueArn })
      .catch(() => ({}));
    const tiles = depth(all).map((value, i) => tile(DEPTH_LABELS[i], value));
    update(
      figures,
      h("p", { class: "quiet" }, describe(all)),
      h("div", { role: "status" }, Results.map((task) => redriveLine(task, all))),
      h("div", { class: "tiles" }, tiles),
    );
  }

  function redriveLine(task, all) {
    const hasFailed = task.Status === "FAILED";
    if (hasFailed) retract(began);
    const stop = Boolean(task.TaskHandle) && h("button", { onclick: () => cancel(task) }, "Cancel redrive");
    return h("p", { class: "row", role: hasFailed && "alert" }, describeRedrive(task, all), stop);
  }

  function cancel({ TaskHandle }) {
    async function run() {
      await queue.call("CancelMessageMoveTask", { TaskHandle });
      return `Cancelled the redrive of ${quoted}. What it has moved stays moved.`;
    }
    announce(`Cancelling the redrive of ${quoted}`, run).then(changed, changed);
  }

  const reading = live(signal, POLL_MILLIS, figures, measure);
  function changed() {
    reading.refresh();
    messages.reload();
  }

  const purge = () =>
    confirmDialog("Purge", queue.name, PURGE, async (unsettled) => {
      const again = `Nothing more was taken: an earlier attempt has purged ${quoted}, or it was created again.`;
      const run = () =>
        queue.call("PurgeQueue", {}, unsettled).then(
          () => `Purged ${quoted}.`,
          (error) => (error instanceof Repeated ? again : Promise.reject(error)),
        );
      // A purge of unknown outcome may have taken the matches too.
      await announce(`Purging ${quoted}`, run).finally(messages.clearSearch);
      changed();
    });

  function redrive() {
    const destination = h("input", { autocomplete: "off", spellcheck: "false" });
    async function start(unsettled) {
      const to = destination.value.trim();
      const SourceArn = await queue.arnOf(queue.name);
      const DestinationArn = to ? await queue.arnOf(to) : undefined;
      await queue.call("StartMessageMoveTask", { SourceArn, DestinationArn }, unsettled);
      return began;
    }
    const run = (unsettled) => announce(`Redriving ${quoted}`, () => start(unsettled)).then(changed);
    confirmDialog("Redrive", queue.name, REDRIVE, run, field("Destination queue (optional)", destination));
  }
  const redriveButton = h("button", { onclick: redrive, hidden: "" }, "Redrive…");

  /** Only a queue that others send their dead letters to can be redriven. */
  async function findSources() {
    const { queueUrls, NextToken } = await queue.call("ListDeadLetterSourceQueues", {
      MaxResults: SOURCES_SHOWN,
    });
    const links = queueUrls.flatMap((url) => [", ", queueLink(url.split("/").at(-1))]).slice(1);
    update(sources, "Takes dead letters from ", ...links, NextToken ? " and more." : ".");
    sources.hidden = redriveButton.hidden = links.length === 0;
  }
  live(signal, SOURCES_POLL_MILLIS, sources, findSources);

  const buttons = [
    h("button", { class: "primary", onclick: () => sendDialog(queue, changed) }, "Send…"),
    redriveButton,
    h("button", { class: "bad", onclick: purge }, "Purge…"),
  ];
  return [
    h("div", { class: "row" }, h("h1", {}, queue.name), buttons),
    sources,
    reading.element,
    figures,
    historyCharts(queue, signal),
    messages.element,
  ];
}

function describe({ VisibilityTimeout, MessageRetentionPeriod, RedrivePolicy }) {
  const text = `A receive hides a message for ${age(Number(VisibilityTimeout))}. Outages do not count toward “Oldest”, or the ${age(Number(MessageRetentionPeriod))} for which messages are kept.`;
  if (!RedrivePolicy) return [text];
  const { maxReceiveCount, deadLetterTargetArn } = JSON.parse(RedrivePolicy);
  const target = queueLink(deadLetterTargetArn.split(":").at(-1));
  return [`${text} After delivery ${maxReceiveCount} they go to `, target, "."];
}

function describeRedrive(task, attributes) {
  const moved = `${count(task.ApproximateNumberOfMessagesMoved)} of ${count(task.ApproximateNumberOfMessagesToMove)} moved`;
  const reason = REDRIVE_FAILURES[task.FailureReason] ?? task.FailureReason ?? "";
  const held = ["", "NotVisible", "Delayed"].reduce(
    (sum, state) => sum + Number(attributes[`ApproximateNumberOfMessages${state}`]),
    0,
  );
  const left = task.Status === "COMPLETED" && held > 0 ? `Still in this queue: ${count(held)}.` : "";
  return `Last redrive: ${task.Status.toLowerCase()}, ${moved}. ${reason}${left}`;
}
