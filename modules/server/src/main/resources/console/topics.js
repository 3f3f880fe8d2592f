// A tenant's topics, and one topic's subscriptions, with what waits for each.

import { h, pager, queueLink, row, table, update } from "./dom.js";
import { age, count } from "./format.js";
import { live } from "./live.js";

const POLL_MILLIS = 5_000;
const OBSTACLES = {
  deleted: "The queue has been deleted.",
  denied: "The queue's policy does not allow this topic.",
  full: "The queue's tenant has no room.",
  unavailable: "The queue does not answer.",
};

const nameIn = (arn) => arn.split(":")[5];
const accountIn = (arn) => arn.split(":")[4];

const backlog = ({ MessagesWaiting, OldestWaitingSeconds }) => [
  count(Number(MessagesWaiting)),
  Number(MessagesWaiting) ? age(Number(OldestWaitingSeconds)) : "–",
];

/** A paged table that keeps itself current. `rowsOf` takes what `load` gives. */
function listView(signal, { title, back, headings, none, load, rowsOf }) {
  const listing = h("section", { class: "card" });
  async function refresh() {
    const page = await pages.fetch();
    if (!page) return;
    const rows = await rowsOf(page);
    update(listing, rows.length ? table(headings, rows) : pages.emptiness(none));
  }
  const reading = live(signal, POLL_MILLIS, listing, refresh);
  const pages = pager(load, reading.refresh);
  const head = h("div", { class: "row" }, h("h1", {}, title), back, pages.buttons);
  return h("div", { class: "stack" }, head, reading.element, listing);
}

export function topicsView(session, signal) {
  /** A topic whose shard is down spoils only its own row. */
  async function topicRow({ TopicArn }) {
    const cells = await session.call("GetTopicAttributes", { TopicArn }).then(
      ({ Attributes }) => [count(Number(Attributes.SubscriptionsConfirmed)), ...backlog(Attributes)],
      (error) => [h("td", { class: "bad", colspan: 3 }, error.message)],
    );
    return row(h("a", { href: `#/topics/${TopicArn}` }, nameIn(TopicArn)), ...cells);
  }
  return listView(signal, {
    title: "Topics",
    back: h("a", { href: "#/" }, "Queues"),
    headings: ["Name", "Subscriptions", "Waiting", "Oldest"],
    none: "No topics yet. Make one with: tideq topic create NAME",
    load: (NextToken) => session.call("ListTopics", { NextToken }),
    rowsOf: (page) => Promise.all(page.Topics.map(topicRow)),
  });
}

export function topicView(session, signal, TopicArn) {
  function subscriptionRow({ Endpoint, Obstacle, ...figures }) {
    const isOwn = accountIn(Endpoint) === accountIn(TopicArn);
    return row(
      isOwn ? queueLink(nameIn(Endpoint)) : `${accountIn(Endpoint)}/${nameIn(Endpoint)}`,
      ...backlog(figures),
      Obstacle ? h("td", { class: "bad" }, OBSTACLES[Obstacle]) : "–",
    );
  }
  return listView(signal, {
    title: nameIn(TopicArn),
    back: h("a", { href: "#/topics" }, "Topics"),
    headings: ["Subscribed queue", "Waiting", "Oldest", "Obstacle"],
    none: "No subscriptions yet. Make one with: tideq topic subscribe TOPIC QUEUE",
    load: (NextToken) => session.call("ListSubscriptionsByTopic", { TopicArn, NextToken }),
    rowsOf: (page) => page.Subscriptions.map(subscriptionRow),
  });
}
