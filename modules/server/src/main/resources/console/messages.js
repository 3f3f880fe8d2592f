// A queue's messages, listed and looked up without receiving them.

import { messageDialog } from "./dialogs.js";
import { alertBox, h, pager, row, table } from "./dom.js";
import { age, bytes, count } from "./format.js";

const PAGE_SIZE = 20;
const PREVIEW_CHARACTERS = 200;

export function messageList(queue) {
  const errors = alertBox();
  const listing = h("div");
  const isFifo = queue.name.endsWith(".fifo");
  const read = async (MessageId) => (await queue.call("GetMessage", { MessageId })).Message;
  const open = (id) => errors.watch(async () => messageDialog(await read(id)));

  /** Bodies arrive one by one after the table, and are not kept: each may be a megabyte. */
  function messageRow(listed) {
    const [ageCell, group, preview] = [h("td"), h("td"), h("td", { class: "text" })];
    read(listed.MessageId).then(
      (message) => {
        if (!message) return preview.append(h("i", { class: "quiet" }, "gone"));
        preview.append(message.Body.slice(0, PREVIEW_CHARACTERS));
        ageCell.append(age((Date.now() - Number(message.Attributes.SentTimestamp)) / 1000));
        group.append(message.Attributes.MessageGroupId ?? "");
      },
      (error) => preview.append(h("i", { class: "bad" }, error.message)),
    );
    const id = h("button", { class: "link", onclick: () => open(listed.MessageId) }, listed.MessageId);
    const facts = [state(listed), count(listed.ReceiveCount), ageCell, bytes(listed.Size)];
    return row(id, ...facts, ...(isFifo ? [group] : []), preview);
  }

  function show({ Messages }) {
    const headings = ["ID", "State", "Receives", "Age", "Stored", ...(isFifo ? ["Group"] : []), "Body"];
    listing.replaceChildren(
      Messages.length ? table(headings, Messages.map(messageRow)) : h("p", { class: "quiet" }, "No messages."),
    );
  }

  const hint = "Message ID";
  const wanted = h("input", { type: "search", required: "", placeholder: hint, "aria-label": hint });
  function onsubmit(event) {
    event.preventDefault();
    open(wanted.value.trim());
  }

  const load = (NextToken) => queue.call("ListMessages", { MaxResults: PAGE_SIZE, NextToken });
  const pages = pager(errors, load, show);
  const heading = h(
    "div",
    { class: "row" },
    h("h2", {}, "Messages"),
    h("form", { class: "row", onsubmit }, wanted, h("button", {}, "Find")),
    h("button", { onclick: pages.restart }, "Refresh"),
    pages.buttons,
  );
  pages.restart();
  return {
    element: h("section", { class: "card stack" }, heading, errors.element, listing),
    reload: pages.restart,
  };
}

function state({ State, VisibleInSeconds }) {
  const name = State === "InFlight" ? "In flight" : State;
  return VisibleInSeconds ? `${name} for ${age(VisibleInSeconds)} more` : name;
}
