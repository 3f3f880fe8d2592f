// One queue: its counts, its messages without receiving them, and what its owner can do to it.

import { confirmDialog, sendDialog } from "./dialogs.js";
import { alertBox, h, poll, queueLink, tile } from "./dom.js";
import { DEPTH_LABELS, age, count, depth } from "./format.js";
import { messageList } from "./messages.js";

const POLL_MILLIS = 3_000;
const SOURCES_SHOWN = 10;

export function queueView(session, signal, name) {
  const errors = alertBox();
  const view = h("div", { class: "stack" }, h("a", { href: "#/" }, "← Queues"), errors.element);
  errors.watch(async () => {
    const { QueueUrl } = await session.call("GetQueueUrl", { QueueName: name });
    const call = (action, request) => session.call(action, { QueueUrl, ...request });
    view.append(...sections({ name, call }, signal));
  });
  return view;
}

function sections(queue, signal) {
  const errors = alertBox();
  const tiles = h("div", { class: "tiles" });
  const settings = h("p", { class: "quiet" });
  const sources = h("p", { class: "quiet", hidden: "" });
  const notice = h("p", { role: "status", class: "good" });
  const progress = h("p", { role: "status" });
  const messages = messageList(queue);
  let arn;

  async function measure() {
    const { Attributes } = await queue.call("GetQueueAttributes", { AttributeNames: ["All"] });
    arn = Attributes.QueueArn;
    tiles.replaceChildren(...depth(Attributes).map((value, i) => tile(DEPTH_LABELS[i], value)));
    settings.replaceChildren(...describe(Attributes));
    // A key without the right to manage cannot see redrives, and needs no error about that.
    const { Results = [] } = await queue.call("ListMessageMoveTasks", { SourceArn: arn }).catch(() => ({}));
    progress.textContent = Results.map(describeRedrive).join("");
  }
  function changed(text) {
    notice.textContent = text;
    errors.watch(measure);
    messages.reload();
  }

  const send = () => sendDialog(queue, (id) => changed(`Sent ${id}.`));
  const purge = () =>
    confirmDialog("Purge", queue.name, "This destroys every message in the queue, for good.", async () => {
      await queue.call("PurgeQueue");
      changed("Purged.");
    });
  const redrive = () =>
    confirmDialog(
      "Redrive",
      queue.name,
      "Each dead letter goes back to the queue that it came from, and is run again.",
      async () => {
        await queue.call("StartMessageMoveTask", { SourceArn: arn });
        changed("");
      },
    );
  const redriveButton = h("button", { onclick: redrive, hidden: "" }, "Redrive…");

  /** Only a queue that others send their dead letters to can be redriven. */
  async function findSources() {
    const { queueUrls } = await queue.call("ListDeadLetterSourceQueues", { MaxResults: SOURCES_SHOWN });
    const links = queueUrls.flatMap((url) => [", ", queueLink(url.split("/").at(-1))]).slice(1);
    sources.replaceChildren("Takes dead letters from ", ...links, ".");
    sources.hidden = redriveButton.hidden = links.length === 0;
  }

  const buttons = [
    h("button", { class: "primary", onclick: send }, "Send…"),
    redriveButton,
    h("button", { class: "bad", onclick: purge }, "Purge…"),
  ];

  errors.watch(findSources);
  poll(signal, POLL_MILLIS, () => errors.watch(measure));
  return [
    h("div", { class: "row" }, h("h1", {}, queue.name), buttons),
    settings,
    sources,
    errors.element,
    notice,
    progress,
    tiles,
    messages.element,
  ];
}

function describe({ VisibilityTimeout, MessageRetentionPeriod, RedrivePolicy }) {
  const text = `A receive hides a message for ${age(Number(VisibilityTimeout))}. Messages are kept for ${age(Number(MessageRetentionPeriod))}.`;
  if (!RedrivePolicy) return [text];
  const { maxReceiveCount, deadLetterTargetArn } = JSON.parse(RedrivePolicy);
  const target = queueLink(deadLetterTargetArn.split(":").at(-1));
  return [`${text} After delivery ${maxReceiveCount} they go to `, target, "."];
}

function describeRedrive(task) {
  const moved = `${count(task.ApproximateNumberOfMessagesMoved)} of ${count(task.ApproximateNumberOfMessagesToMove)} moved`;
  return `Last redrive: ${task.Status.toLowerCase()}, ${moved}. ${task.FailureReason ?? ""}`;
}
