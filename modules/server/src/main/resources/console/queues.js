// A tenant's queues. Only the page in view is listed and counted, so their number does not matter.

import { h, pager, queueLink, row, table, update } from "./dom.js";
import { DEPTH_LABELS, depth } from "./format.js";
import { live } from "./live.js";

const PAGE_SIZE = 25;
const POLL_MILLIS = 5_000;

export function queuesView(session, signal) {
  const listing = h("section", { class: "card" });

  /** By URL: the figures of each queue in view, or why there are none. */
  let shown = new Map();

  /** A queue whose shard is down spoils only its own row. */
  async function measure(QueueUrl) {
    const facts = await session.call("GetQueueAttributes", { QueueUrl, AttributeNames: ["All"] }).then(
      ({ Attributes }) => ({ figures: depth(Attributes) }),
      (error) => ({ failure: error.message }),
    );
    if (shown.has(QueueUrl)) shown.set(QueueUrl, facts);
    draw();
  }

  function queueRow([url, { figures = DEPTH_LABELS.map(() => "…"), failure }]) {
    const cells = failure ? [h("td", { class: "bad", colspan: DEPTH_LABELS.length }, failure)] : figures;
    return row(queueLink(url.split("/").at(-1)), ...cells);
  }

  function draw() {
    const none = session.search
      ? "No queue's name starts with that."
      : "No queues yet. Make one with: tideq queue create NAME";
    const rows = [...shown].map(queueRow);
    update(listing, rows.length ? table(["Name", ...DEPTH_LABELS], rows) : h("p", { class: "quiet" }, none));
  }

  async function refresh() {
    const page = await pages.fetch();
    if (!page) return;
    shown = new Map((page.QueueUrls ?? []).map((url) => [url, shown.get(url) ?? {}]));
    draw();
    await Promise.all([...shown.keys()].map(measure));
  }

  const load = (NextToken) =>
    session.call("ListQueues", { QueueNamePrefix: session.search, MaxResults: PAGE_SIZE, NextToken });
  const reading = live(signal, POLL_MILLIS, listing, refresh);
  const pages = pager(load, reading.refresh);
  let typing;
  function oninput() {
    clearTimeout(typing);
    typing = setTimeout(() => {
      // Kept while a queue is open, so that going back finds the same search.
      session.search = search.value.trim();
      pages.restart();
    }, 150);
  }
  const toTopics = h("a", { href: "#/topics" }, "Topics");
  const hint = "Name starts with";
  const search = h("input", {
    type: "search",
    placeholder: hint,
    "aria-label": hint,
    maxlength: 80,
    value: session.search ?? "",
    oninput,
  });

  return h(
    "div",
    { class: "stack" },
    h("div", { class: "row" }, h("h1", {}, "Queues"), toTopics, search, pages.buttons),
    reading.element,
    listing,
  );
}
