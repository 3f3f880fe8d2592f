// Builds elements. A string only ever becomes a text node, and the page's policy forbids parsing HTML.

import { InDoubt } from "./api.js";

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element[name] = value;
    else if (value !== false) element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child !== false));
  return element;
}

export const h = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Gives the element these children, and keeps the nodes that it can, so that selection and focus stay. */
export function update(element, ...children) {
  const wanted = [...h("div", {}, ...children).childNodes];
  wanted.forEach((fresh, i) => {
    const old = element.childNodes[i];
    if (!old) element.append(fresh);
    else if (old.nodeName !== fresh.nodeName) old.replaceWith(fresh);
    else if (old.attributes) adopt(old, fresh);
    else if (old.data !== fresh.data) old.data = fresh.data;
  });
  while (element.childNodes.length > wanted.length) element.lastChild.remove();
}

function adopt(old, fresh) {
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes)
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  old.onclick = fresh.onclick;
  update(old, ...fresh.childNodes);
}

export const card = (title, ...children) => h("section", { class: "card" }, h("h2", {}, title), ...children);

export const tile = (label, value, tone = "") =>
  h("div", { class: "card" }, h("span", { class: "quiet" }, label), h("strong", { class: tone }, value));

export const queueLink = (name) => h("a", { href: `#/queues/${name}` }, name);

export const field = (label, input) => h("label", {}, label, input);

export const row = (...cells) =>
  h(
    "tr",
    {},
    cells.map((cell) => (cell.tagName === "TD" ? cell : h("td", {}, cell))),
  );

export const table = (headings, rows) =>
  h(
    "table",
    {},
    h(
      "thead",
      {},
      h(
        "tr",
        {},
        headings.map((heading) => h("th", {}, heading)),
      ),
    ),
    h("tbody", {}, rows),
  );

/** A place for errors. `watch` runs some work, and shows its failure there. */
export function alertBox() {
  const element = h("p", { role: "alert" });
  async function watch(work) {
    try {
      await work();
      element.textContent = "";
    } catch (error) {
      element.textContent = error.message;
    }
  }
  return { element, watch };
}

/** A form that runs `submit` once at a time, and stays open with the error if that fails. */
export function form(action, submit, ...children) {
  const errors = alertBox();
  const button = h("button", { class: "primary" }, action);
  async function onsubmit(event) {
    event.preventDefault();
    button.disabled = true;
    await errors.watch(submit);
    button.disabled = false;
  }
  return h("form", { class: "stack", onsubmit }, ...children, errors.element, button);
}

export function showDialog(title, ...children) {
  const close = h("button", { onclick: () => dialog.close() }, "Close");
  const content = h(
    "div",
    { class: "stack" },
    h("div", { class: "row" }, h("h2", {}, title), close),
    ...children,
  );
  const dialog = h("dialog", { "aria-label": title, onclose: () => dialog.remove() }, content);
  document.querySelector("main").append(dialog);
  dialog.showModal();
  return dialog;
}

/** Shows a change while it is under way, and how it ended, even if its dialog or page has been left. */
export async function announce(doing, work) {
  const notices = document.querySelector("#notices");
  notices.querySelectorAll(".good, .warn, .bad").forEach((ended) => ended.remove());
  const notice = notices.appendChild(h("p", {}, `${doing}…`));
  try {
    notice.textContent = await work();
    notice.className = "good";
  } catch (error) {
    const isInDoubt = error instanceof InDoubt;
    notice.textContent = `${doing}${isInDoubt ? ": outcome unknown" : " failed"}. ${error.message}`;
    notice.className = isInDoubt ? "warn" : "bad";
    throw error;
  }
}

/** Takes back good news that events have overtaken. */
export function retract(text) {
  for (const notice of document.querySelectorAll("#notices .good")) if (notice.textContent === text) notice.remove();
}

/**
 * Previous and Next buttons over a listing. `load` takes a page's token, and `moved` is told to call `fetch`.
 * It gets the tokens that lead to the page, with which another pager can begin there.
 */
export function pager(load, moved, tokens = []) {
  const previous = h("button", { disabled: "", onclick: () => go(tokens.slice(0, -1)) }, "Previous");
  const next = h("button", { disabled: "", onclick: () => go([...tokens, nextToken]) }, "Next");
  previous.disabled = tokens.length === 0;
  let nextToken;

  function go(wanted) {
    tokens = wanted;
    previous.disabled = tokens.length === 0;
    next.disabled = true;
    moved(tokens);
  }

  /** Gives the page in view, or nothing if another has been asked for meanwhile. */
  async function fetch() {
    const asked = tokens;
    const page = await load(asked.at(-1));
    if (asked !== tokens) return undefined;
    nextToken = page.NextToken;
    next.disabled = !nextToken;
    return page;
  }

  const restart = () => go([]);

  /** What stands in an empty page's place. Only a sole page shows that there are `none` at all. */
  function emptiness(none) {
    const again = h("button", { class: "link", onclick: restart }, "List from the start");
    const words = nextToken
      ? ["None so far. Press Next to look further."]
      : tokens.length > 0
        ? ["Nothing is left on this page. ", again]
        : [none];
    return h("p", { class: "quiet" }, ...words);
  }
  return { buttons: [previous, next], fetch, isFirst: () => tokens.length === 0, restart, emptiness };
}
