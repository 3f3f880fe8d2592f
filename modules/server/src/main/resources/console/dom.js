// Builds elements. A string only ever becomes a text node, and the page's policy forbids parsing HTML.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value !== false) element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child !== false));
  return element;
}

export const h = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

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

/** Repeats the work while the tab is in view, until the signal ends it. Slow work is repeated less often. */
export async function poll(signal, millis, work) {
  while (!signal.aborted) {
    const start = performance.now();
    if (!document.hidden) await work();
    await new Promise((resume) => setTimeout(resume, Math.max(millis, 2 * (performance.now() - start))));
  }
}

/** Previous and Next buttons over a listing. `load` takes a page's token, and gives the page. */
export function pager(errors, load, show) {
  const previous = h("button", { disabled: "", onclick: () => open(tokens.slice(0, -1)) }, "Previous");
  const next = h("button", { disabled: "", onclick: () => open([...tokens, nextToken]) }, "Next");
  let tokens = [];
  let nextToken;
  let newest = 0;

  function open(wanted) {
    const request = ++newest;
    return errors.watch(async () => {
      const page = await load(wanted.at(-1));
      if (request !== newest) return;
      tokens = wanted;
      nextToken = page.NextToken;
      previous.disabled = tokens.length === 0;
      next.disabled = !nextToken;
      await show(page);
    });
  }
  return { buttons: [previous, next], restart: () => open([]) };
}
