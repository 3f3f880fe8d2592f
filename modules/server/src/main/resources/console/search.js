// Searches a queue on the nodes, a page after another, and shows how far it has come.

import { alertBox, h, row, table, update } from "./dom.js";
import { bytes, count } from "./format.js";
import { live } from "./live.js";

const MATCHES_AT_A_TIME = 20;
const POLL_MILLIS = 5_000;
const COUNTS = ["", "NotVisible", "Delayed"].map((kind) => `ApproximateNumberOfMessages${kind}`);

/** `open` shows the message with an ID, and `state` words a listed one's state. */
export function searchCard(queue, signal, open, state) {
  const [text, name, value] = ["Text", "Attribute", "Its exact value"].map((hint) =>
    h("input", { type: "search", placeholder: hint, "aria-label": hint, spellcheck: "false" }),
  );
  const errors = alertBox();
  const results = h("div", { class: "stack" });
  let current;

  function begin(event) {
    event.preventDefault();
    clear();
    const attribute = name.value.trim();
    const Text = text.value.trim();
    errors.element.textContent = lack(Text, attribute, value.value);
    if (errors.element.textContent) return;
    const request = { Text, Attributes: attribute ? { [attribute]: value.value } : {} };
    const hasBlankEdge = Boolean(attribute) && value.value !== value.value.trim();
    current = { request, hasBlankEdge, matches: [], searched: 0, unreadable: 0 };
    proceed(current);
  }

  function clear() {
    current = undefined;
    update(results);
  }

  /** A page that fails changes nothing, so the search can go on from there. */
  async function proceed(search) {
    const isWanted = () => search === current && !signal.aborted;
    Object.assign(search, { isRunning: true, limit: search.matches.length + MATCHES_AT_A_TIME });
    draw();
    await errors.watch(async () => {
      search.total ??= await depth();
      while (isWanted() && !search.isComplete && search.matches.length < search.limit) {
        await readPage(search);
        draw();
      }
    });
    search.isRunning = false;
    draw();
  }

  async function depth() {
    const { Attributes } = await queue.call("GetQueueAttributes", { AttributeNames: COUNTS });
    return COUNTS.reduce((sum, kind) => sum + Number(Attributes[kind]), 0);
  }

  async function readPage(search) {
    const MaxResults = search.limit - search.matches.length;
    const page = await queue.call("SearchMessages", { ...search.request, MaxResults });
    search.matches.push(...page.Messages);
    search.searched += page.SearchedCount;
    search.unreadable += page.UnreadableCount;
    search.request.NextToken = page.NextToken;
    search.isComplete = !page.NextToken;
  }

  function matchRow(listed) {
    const onclick = () => errors.watch(() => open(listed.MessageId));
    const id = h("button", { class: "link", onclick }, listed.MessageId);
    return row(id, state(listed), count(listed.ReceiveCount), bytes(listed.Size));
  }

  function draw() {
    if (!current) return;
    const { matches, searched, total = 0, unreadable, isRunning, isComplete, hasBlankEdge } = current;
    const extent = isComplete ? `all ${count(searched)}` : `${count(searched)} of about ${count(total)}`;
    const control = isRunning
      ? h("button", { onclick: () => (current.limit = 0) }, "Stop")
      : !isComplete && h("button", { onclick: () => proceed(current) }, "Search on");
    update(
      results,
      h("p", { class: "row" }, `Searched ${extent}, found ${count(matches.length)}.`, control),
      hasBlankEdge && h("p", { class: "quiet" }, "The value begins or ends with a space, which must match too."),
      unreadable > 0 && h("p", { role: "alert" }, `${count(unreadable)} could not be read, and may match.`),
      matches.length > 0 && table(["ID", "State when found", "Receives", "Stored"], matches.map(matchRow)),
    );
  }

  function forget(id) {
    if (!current) return;
    current.matches = current.matches.filter((listed) => listed.MessageId !== id);
    draw();
  }

  /** Anyone may delete, purge or redrive a match. One at a time, since each answer has a body. */
  async function forgetGone() {
    const search = current;
    for (const { MessageId } of search?.matches ?? []) {
      if (search !== current || signal.aborted) return;
      if (!(await queue.call("GetMessage", { MessageId })).Message) forget(MessageId);
    }
  }

  const reading = live(signal, POLL_MILLIS, results, forgetGone);
  const form = h("form", { class: "row", onsubmit: begin }, text, name, value, h("button", {}, "Search"));
  const heading = h("div", { class: "row" }, h("h2", {}, "Search"), form);
  const element = h("section", { class: "card stack" }, heading, errors.element, reading.element, results);
  return { element, forget, clear };
}

/** What the fields still need for a search, or an empty string. */
function lack(text, attribute, value) {
  if (attribute) return value ? "" : `Give the value that “${attribute}” must have. A name alone cannot be searched for.`;
  if (value.trim()) return "Name the attribute, or put its value under “Text” to find it in any attribute.";
  return text ? "" : "Give some text, or an attribute and its value.";
}
