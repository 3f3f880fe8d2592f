// Deletes or redrives the message that a dialog shows, if it is still as shown.

import { confirmDialog } from "./dialogs.js";
import { announce, field, h } from "./dom.js";

const DELETE = "This destroys the one message, for good.";
const REDRIVE =
  "The one message gets a new ID, and is run now. With no destination it goes back to the queue that it came from.";

export function removalButtons(queue, { MessageId, Revision, State }, removed) {
  if (State === "InFlight") return h("p", { class: "quiet" }, "It can be deleted or redriven once no worker holds it.");

  function ask(verb, [doing, done], consequence, call, ...fields) {
    async function run(unsettled) {
      await announce(`${doing} ${MessageId}`, () => call(unsettled).then(() => `${done} ${MessageId}.`));
      buttons.closest("dialog").close();
      removed(MessageId);
    }
    confirmDialog(`${verb} from queue`, queue.name, consequence, run, ...fields);
  }

  const remove = () =>
    ask("Delete", ["Deleting", "Deleted"], DELETE, (unsettled) =>
      queue.call("DeleteMessageById", { MessageId, Revision }, unsettled),
    );

  function redrive() {
    const destination = h("input", { autocomplete: "off", spellcheck: "false" });
    async function call(unsettled) {
      const to = destination.value.trim();
      const DestinationArn = to ? await queue.arnOf(to) : undefined;
      await queue.call("RedriveMessageById", { MessageId, Revision, DestinationArn }, unsettled);
    }
    ask("Redrive", ["Redriving", "Redrove"], REDRIVE, call, field("Destination queue (optional)", destination));
  }

  const buttons = h(
    "div",
    { class: "row" },
    h("button", { onclick: redrive }, "Redrive this one…"),
    h("button", { class: "bad", onclick: remove }, "Delete this one…"),
  );
  return buttons;
}
