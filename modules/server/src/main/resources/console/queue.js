// One queue: its counts, its messages without receiving them, and what its owner can do to it.

import { confirmDialog, messageDialog, sendDialog } from "./dialogs.js";
import { alertBox, h, pager, poll, row, table, tile } from "./dom.js";
import { DEPTH_LABELS, age, bytes, count, depth } from "./format.js";

const PAGE_SIZE = 20;
const POLL_MILLIS = 3_000;
const PREVIEW_CHARACTERS = 200;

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
  const notice = h("p", { role: "status", class: "good" });
  const progress = h("p", { role: "status" });
  const messages = messageList(queue);
  let arn;

  async function measure() {
    const { Attributes } = await queue.call("GetQueueAttributes", { AttributeNames: ["All"] });
    arn = Attributes.QueueArn;
    tiles.replaceChildren(...depth(Attributes).map((value, i) => tile(DEPTH_LABELS[i], value)));
    settings.textContent = describe(Attributes);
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
  const buttons = [
    h("button", { class: "primary", onclick: send }, "Send…"),
    h("button", { onclick: redrive }, "Redrive…"),
    h("button", { class: "bad", onclick: purge }, "Purge…"),
  ];

  poll(signal, POLL_MILLIS, () => errors.watch(measure));
  return [
    h("div", { class: "row" }, h("h1", {}, queue.name), buttons),
    settings,
    errors.element,
    notice,
    progress,
    tiles,
    messages.element,
  ];
}

function describe({ VisibilityTimeout, MessageRetentionPeriod, RedrivePolicy }) {
  const text = `A receive hides a message for ${age(Number(VisibilityTimeout))}. Messages are kept for ${age(Number(MessageRetentionPeriod))}.`;
  if (!RedrivePolicy) return text;
  const { maxReceiveCount, deadLetterTargetArn } = JSON.parse(RedrivePolicy);
  return `${text} After delivery ${maxReceiveCount} they go to ${deadLetterTargetArn.split(":").at(-1)}.`;
}

function describeRedrive(task) {
  const moved = `${count(task.ApproximateNumberOfMessagesMoved)} of ${count(task.ApproximateNumberOfMessagesToMove)} moved`;
  return `Last redrive: ${task.Status.toLowerCase()}, ${moved}. ${task.FailureReason ?? ""}`;
}

function messageList(queue) {
  const errors = alertBox();
  const listing = h("div");

  /** Bodies arrive one by one after the table, and are not kept: each may be a megabyte. */
  function show({ Messages }) {
    const rows = Messages.map(({ MessageId, State, ReceiveCount, Size }) => {
      const read = async () => (await queue.call("GetMessage", { MessageId })).Message;
      const open = h(
        "button",
        { class: "link", onclick: () => errors.watch(async () => messageDialog(await read())) },
        MessageId,
      );
      const [ageCell, preview] = [h("td"), h("td", { class: "text" })];
      read().then(
        (message) => {
          preview.append(message?.Body.slice(0, PREVIEW_CHARACTERS) ?? h("i", { class: "quiet" }, "gone"));
          if (message) ageCell.append(age((Date.now() - Number(message.Attributes.SentTimestamp)) / 1000));
        },
        (error) => preview.append(h("i", { class: "bad" }, error.message)),
      );
      return row(
        open,
        State === "InFlight" ? "In flight" : State,
        count(ReceiveCount),
        ageCell,
        bytes(Size),
        preview,
      );
    });
    const headings = ["ID", "State", "Receives", "Age", "Size", "Body"];
    listing.replaceChildren(rows.length ? table(headings, rows) : h("p", { class: "quiet" }, "No messages."));
  }

  const pages = pager(
    errors,
    (NextToken) => queue.call("ListMessages", { MaxResults: PAGE_SIZE, NextToken }),
    show,
  );
  const heading = h(
    "div",
    { class: "row" },
    h("h2", {}, "Messages"),
    h("button", { onclick: pages.restart }, "Refresh"),
    pages.buttons,
  );
  pages.restart();
  return {
    element: h("section", { class: "card stack" }, heading, errors.element, listing),
    reload: pages.restart,
  };
}
