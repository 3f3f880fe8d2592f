// A tenant's queues. Only the page in view is listed and counted, so their number does not matter.

import { alertBox, h, pager, poll, queueLink, row, table } from "./dom.js";
import { DEPTH_LABELS, depth } from "./format.js";

const PAGE_SIZE = 25;
const POLL_MILLIS = 5_000;

/** Kept while a queue is open, so that going back finds the same search. */
let prefix = "";

export function queuesView(session, signal) {
  const errors = alertBox();
  const listing = h("section", { class: "card" });
  let shown = [];

  /** A queue whose shard is down spoils only its own row. */
  async function measure({ url, cells }) {
    try {
      const { Attributes } = await session.call("GetQueueAttributes", {
        QueueUrl: url,
        AttributeNames: ["All"],
      });
      depth(Attributes).forEach((value, i) => cells[i].replaceChildren(value));
    } catch (error) {
      cells.forEach((cell) =>
        cell.replaceChildren(h("span", { class: "bad", title: error.message }, "unknown")),
      );
    }
  }
  const measureAll = () => Promise.all(shown.map(measure));

  function show({ QueueUrls = [] }) {
    shown = QueueUrls.map((url) => ({ url, cells: DEPTH_LABELS.map(() => h("td", {}, "…")) }));
    const rows = shown.map(({ url, cells }) => row(queueLink(url.split("/").at(-1)), ...cells));
    const none = prefix
      ? "No queue's name starts with that."
      : "No queues yet. Make one with: tideq queue create NAME";
    listing.replaceChildren(
      rows.length ? table(["Name", ...DEPTH_LABELS], rows) : h("p", { class: "quiet" }, none),
    );
    measureAll();
  }

  const load = (NextToken) =>
    session.call("ListQueues", { QueueNamePrefix: prefix, MaxResults: PAGE_SIZE, NextToken });
  const pages = pager(errors, load, show);
  let typing;
  function oninput() {
    clearTimeout(typing);
    typing = setTimeout(() => {
      prefix = search.value.trim();
      pages.restart();
    }, 150);
  }
  const hint = "Name starts with";
  const search = h("input", {
    type: "search",
    placeholder: hint,
    "aria-label": hint,
    maxlength: 80,
    value: prefix,
    oninput,
  });

  pages.restart();
  poll(signal, POLL_MILLIS, measureAll);
  return h(
    "div",
    { class: "stack" },
    h("div", { class: "row" }, h("h1", {}, "Queues"), search, pages.buttons),
    errors.element,
    listing,
  );
}
