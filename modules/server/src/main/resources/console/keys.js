// A tenant's own keys: those that allow no more than the one that has signed in.

import { announce, field, form, h, row, showDialog, table, update } from "./dom.js";
import { moment } from "./format.js";
import { live } from "./live.js";

const POLL_MILLIS = 10_000;
const RIGHTS = ["send", "receive", "manage"];
const HEADINGS = ["Access key", "Status", "Rights", "Prefix", "Created", "Last used", ""];

const time = (date) => (date ? moment(Date.parse(date)) : "–");

export function keysView(session, signal) {
  const listing = h("section", { class: "card" });

  async function refresh() {
    const { AccessKeyMetadata } = await session.call("ListAccessKeys", { MaxItems: 1000 });
    update(listing, table(HEADINGS, await Promise.all(AccessKeyMetadata.map(keyRow))));
  }

  async function keyRow({ AccessKeyId, Status, Rights, Prefix, CreateDate, Expiration }) {
    const { AccessKeyLastUsed } = await session.call("GetAccessKeyLastUsed", { AccessKeyId });
    const [label, next] = Status === "Active" ? ["Switch off", "Inactive"] : ["Switch on", "Active"];
    const button = (text, action, request) =>
      h("button", { onclick: () => changeDialog(text, action, { AccessKeyId, ...request }) }, `${text}…`);
    const hasExpired = Date.parse(Expiration) <= Date.now();
    const state = hasExpired ? "Expired" : Status + (Expiration ? ` until ${time(Expiration)}` : "");
    const buttons =
      AccessKeyId === session.accessKey
        ? ["You are using it."]
        : [hasExpired ? "" : button(label, "UpdateAccessKey", { Status: next }), " ", button("Delete", "DeleteAccessKey")];
    const used = time(AccessKeyLastUsed.LastUsedDate);
    return row(AccessKeyId, state, Rights, Prefix || "–", time(CreateDate), used, h("td", {}, buttons));
  }

  function changeDialog(label, action, request) {
    const unsettled = new Map();
    async function submit() {
      await announce(`Changing ${request.AccessKeyId}`, async () => {
        await session.call(action, request, unsettled);
        return `${request.AccessKeyId} is ${request.Status?.toLowerCase() ?? "deleted"}.`;
      });
      dialog.close();
      reading.refresh();
    }
    const effect = request.Status === "Active" ? "work again" : "stop working";
    const dialog = showDialog(
      `${label} ${request.AccessKeyId}`,
      form(label, submit, h("p", {}, `The apps that use this key will ${effect}.`)),
    );
  }

  function createDialog() {
    const boxes = RIGHTS.map(() => h("input", { type: "checkbox" }));
    const prefix = h("input", { spellcheck: "false" });
    async function submit() {
      const Rights = ["watch", ...RIGHTS.filter((_, i) => boxes[i].checked)];
      const request = { Rights, Prefix: prefix.value.trim() || undefined };
      const { AccessKey } = await session.call("CreateLimitedAccessKey", request);
      dialog.close();
      reading.refresh();
      showDialog(
        "Your new key",
        h("p", {}, "Copy the secret now. It is shown only once."),
        h("pre", {}, `AWS_ACCESS_KEY_ID=${AccessKey.AccessKeyId}\nAWS_SECRET_ACCESS_KEY=${AccessKey.SecretAccessKey}`),
      );
    }
    const rights = RIGHTS.map((right, i) => h("label", { class: "row" }, boxes[i], `May ${right}`));
    const hint = h("p", { class: "quiet" }, "With no right, a key only watches: it lists queues and reads their counts.");
    const dialog = showDialog(
      "Create a key",
      form("Create", submit, ...rights, hint, field("Only queues whose names start with", prefix)),
    );
  }

  const reading = live(signal, POLL_MILLIS, listing, refresh);
  const create = h("button", { onclick: createDialog }, "Create…");
  const head = h("div", { class: "row" }, h("h1", {}, "Keys"), h("a", { href: "#/" }, "Queues"), create);
  return h("div", { class: "stack" }, head, reading.element, listing);
}
