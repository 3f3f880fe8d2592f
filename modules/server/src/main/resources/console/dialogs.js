import { announce, field, form, h, row, showDialog, table } from "./dom.js";
import { moment } from "./format.js";

/**
 * Typing the queue's name shows that it is the one meant. `run` gets the dialog's unsettled calls, so that
 * a second press after a lost answer is a retry. Each press needs the name anew, since other fields may differ.
 */
export function confirmDialog(action, name, consequence, run, ...fields) {
  const typed = h("input", { autofocus: "", autocomplete: "off", spellcheck: "false" });
  const unsettled = new Map();
  async function submit() {
    if (typed.value !== name) throw new Error("That is not the queue's name. Nothing was changed.");
    typed.value = "";
    await run(unsettled);
    dialog.close();
  }
  const dialog = showDialog(
    `${action} “${name}”`,
    form(action, submit, h("p", {}, consequence), ...fields, field(`Type “${name}” to go ahead`, typed)),
  );
}

export function sendDialog(queue, sent) {
  // Trying again after a lost answer keeps the ID, and so makes no duplicate. An edit is a new message.
  let dedupId;
  const unsettled = new Map();
  const oninput = () => (dedupId = crypto.randomUUID());
  const body = h("textarea", { rows: 8, required: "", autofocus: "", spellcheck: "false", oninput });
  const group = h("input", { oninput });
  const delay = h("input", { type: "number", min: 0, max: 14 * 24 * 3600, oninput });
  const isFifo = queue.name.endsWith(".fifo");
  group.required = isFifo;
  let isByContent = isFifo ? undefined : false;
  async function send() {
    // Asked once, so that a retry is the same request.
    isByContent ??=
      (await queue.call("GetQueueAttributes", { AttributeNames: ["ContentBasedDeduplication"] })).Attributes
        .ContentBasedDeduplication === "true";
    const message = {
      MessageBody: body.value,
      MessageDeduplicationId: isByContent ? undefined : dedupId,
      MessageGroupId: group.value || undefined,
      DelaySeconds: delay.value ? Number(delay.value) : undefined,
    };
    const { MessageId } = await queue.call("SendMessage", message, unsettled);
    const caveat = isByContent ? " Equal bodies within 5 minutes are one message there." : "";
    return `Sent ${MessageId} to “${queue.name}”.${caveat}`;
  }
  async function submit() {
    await announce(`Sending to “${queue.name}”`, send);
    sent();
    dialog.close();
  }
  const dialog = showDialog(
    `Send to “${queue.name}”`,
    form("Send", submit, field("Body", body), field("Group", group), !isFifo && field("Delay in seconds", delay)),
  );
}

export function messageDialog(message) {
  if (!message) throw new Error("That message is not in this queue. A dead letter keeps its ID.");
  const fact = (...texts) => row(...texts.map((text) => h("td", { class: "wraps" }, text)));
  const facts = Object.entries(message.Attributes).map(([name, value]) => {
    // An ARN's region is the caller's own, and the console has none.
    if (name === "DeadLetterQueueSourceArn") return fact("Source queue", value.split(":").at(-1));
    return fact(name, name.endsWith("Timestamp") ? moment(Number(value)) : value);
  });
  const state = row(`State at ${new Date().toLocaleTimeString("sv")}`, message.State);
  const own = Object.entries(message.MessageAttributes ?? {}).map(([name, value]) =>
    fact(`@${name}`, value.StringValue ?? value.BinaryValue),
  );
  return showDialog(
    message.MessageId,
    h("pre", {}, message.Body),
    table(["Attribute", "Value"], [state, ...facts, ...own]),
  );
}
