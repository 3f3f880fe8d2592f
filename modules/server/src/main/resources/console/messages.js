// A queue's messages, listed and looked up without receiving them.

import { messageDialog } from "./dialogs.js";
import { alertBox, h, pager, row, table, update } from "./dom.js";
import { age, bytes, count, moment } from "./format.js";
import { live } from "./live.js";
import { removalButtons } from "./removal.js";
import { searchCard } from "./search.js";

const PAGE_SIZE = 20;
const PREVIEW_CHARACTERS = 200;
const POLL_MILLIS = 3_000;
const MOST_CALLS_FOR_A_PAGE = 100;

export function messageList(queue, signal) {
  const errors = alertBox();
  const listing = h("div");
  const read = async (MessageId) => (await queue.call("GetMessage", { MessageId })).Message;
  const open = (id) => errors.watch(() => show(id));
  const search = searchCard(queue, signal, show, state);
  let page;
  let previews = new Map();

  async function show(id) {
    const message = await read(id);
    messageDialog(message).firstChild.append(removalButtons(queue, message, removed));
  }

  function removed(id) {
    search.forget(id);
    reading.refresh();
  }

  /** An answer may be short or empty and still lead on, as one from each part of a wide queue does. */
  async function load(token) {
    const found = { Messages: [], NextToken: token };
    for (let calls = 0; calls < MOST_CALLS_FOR_A_PAGE; calls++) {
      const MaxResults = PAGE_SIZE - found.Messages.length;
      const answer = await queue.call("ListMessages", { MaxResults, NextToken: found.NextToken });
      found.Messages.push(...answer.Messages);
      found.NextToken = answer.NextToken;
      if (!found.NextToken || found.Messages.length >= PAGE_SIZE) break;
    }
    return found;
  }

  /** Bodies arrive one by one after the table. Only their start is kept: each may be a megabyte. */
  function preview(id) {
    const known = previews.get(id);
    if (known && !known.failed) return known;
    const made = { body: known?.body ?? "" };
    read(id)
      .then((message) => {
        if (!message) return { body: "(gone)" };
        const { SentTimestamp, MessageGroupId } = message.Attributes;
        const sent = moment(Number(SentTimestamp));
        // A slice alone would keep the whole body alive.
        return { body: structuredClone(message.Body.slice(0, PREVIEW_CHARACTERS)), sent, group: MessageGroupId };
      })
      .catch((error) => ({ body: `(${error.message})`, failed: true }))
      .then((facts) => {
        Object.assign(made, facts);
        draw();
      });
    return made;
  }

  function messageRow(listed, hasGroups) {
    const { body, sent = "", group = "" } = previews.get(listed.MessageId);
    const id = h("button", { class: "link", onclick: () => open(listed.MessageId) }, listed.MessageId);
    const facts = [state(listed), count(listed.ReceiveCount), sent, bytes(listed.Size)];
    return row(id, ...facts, ...(hasGroups ? [group] : []), h("td", { class: "text" }, body));
  }

  function draw() {
    const hasGroups = page.Messages.some((listed) => previews.get(listed.MessageId).group);
    const headings = ["ID", "State", "Receives", "Sent", "Stored", ...(hasGroups ? ["Group"] : []), "Body"];
    const rows = page.Messages.map((listed) => messageRow(listed, hasGroups));
    update(listing, rows.length > 0 && table(headings, rows), ...footer(rows.length === 0));
  }

  /** A later page leaves out the dead letters that came after the first was read, so its end is not the queue's. */
  function footer(isEmpty) {
    const note = (...words) => [h("p", { class: "quiet" }, ...words)];
    if (page.NextToken) return isEmpty ? note("None so far. Press Next to look further.") : [];
    if (pages.isFirst()) return isEmpty ? note("No messages.") : [];
    const again = h("button", { class: "link", onclick: pages.restart }, "List from the start");
    return note("This listing ends here. It can lack messages that came after it began. ", again);
  }

  async function refresh() {
    const fetched = await pages.fetch();
    if (!fetched) return;
    page = fetched;
    previews = new Map(page.Messages.map(({ MessageId }) => [MessageId, preview(MessageId)]));
    draw();
  }

  const hint = "Message ID";
  const wanted = h("input", { type: "search", required: "", placeholder: hint, "aria-label": hint });
  function onsubmit(event) {
    event.preventDefault();
    open(wanted.value.trim());
  }

  const reading = live(signal, POLL_MILLIS, listing, refresh);
  const pages = pager(load, reading.refresh);
  const heading = h(
    "div",
    { class: "row" },
    h("h2", {}, "Messages"),
    h("form", { class: "row", onsubmit }, wanted, h("button", {}, "Find")),
    pages.buttons,
  );
  const card = h("section", { class: "card stack" }, heading, errors.element, reading.element, listing);
  const element = h("div", { class: "stack" }, search.element, card);
  return { element, reload: pages.restart, clearSearch: search.clear };
}

function state({ State, VisibleInSeconds }) {
  const name = State === "InFlight" ? "In flight" : State;
  return VisibleInSeconds ? `${name} for ${age(VisibleInSeconds)} more` : name;
}
