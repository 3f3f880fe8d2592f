// The operator's view. What is wrong comes first in each table.

import { chart } from "./chart.js";
import { alertBox, card, h, poll, row, table, tile } from "./dom.js";
import { bytes, count } from "./format.js";
import { sample } from "./rates.js";

const POLL_MILLIS = 2_000;
const MAX_SAMPLES = 150;
const MAX_SHARD_ROWS = 200;
/** A replica under load is always a few entries behind. */
const NOTABLE_LAG_ENTRIES = 1_000;

export function clusterView(session, signal) {
  const errors = alertBox();
  const content = h("div", { class: "stack" });
  const samples = [];
  let previous;

  async function refresh() {
    const millis = performance.now();
    const [answer, roster] = await Promise.all([session.call("Status"), session.call("ListNodes")]);
    const status = { ...answer, millis };
    if (previous) samples.push(sample(previous, status));
    if (samples.length > MAX_SAMPLES) samples.shift();
    previous = status;
    content.replaceChildren(...render(status, roster.nodes, samples));
  }
  poll(signal, POLL_MILLIS, () => errors.watch(refresh));
  return h("div", { class: "stack" }, errors.element, content);
}

function render(status, roster, samples) {
  const down = new Set(status.nodes.filter((node) => !node.up).map((node) => node.id));
  const shards = [{ shard: "catalog", state: status.catalog }, ...status.shards].map((shard) =>
    assess(shard, down),
  );
  const troubleTile = (label, matches, tone) => {
    const found = shards.filter(matches).length;
    return tile(label, count(found), found ? tone : "");
  };
  return [
    h(
      "div",
      { class: "tiles" },
      tile(
        "Nodes up",
        `${status.nodes.length - down.size} of ${status.nodes.length}`,
        down.size ? "bad" : "good",
      ),
      troubleTile("Shards with no leader", (shard) => shard.leaderless, "bad"),
      troubleTile("Shards short of a replica", (shard) => shard.short, "warn"),
      troubleTile("Moves under way", (shard) => shard.moving, ""),
    ),
    h(
      "div",
      { class: "columns" },
      card(
        "Calls a second",
        chart(samples, {
          sends: "Send",
          receives: "Receive",
          deletes: "Delete",
          serverErrors: "Server errors",
        }),
      ),
      card("Send latency, ms", chart(samples, { p50: "Median", p99: "99th percentile" })),
    ),
    card("Nodes", nodeTable(status.nodes, roster, shards)),
    ...(status.busyQueues.length ? [card("Queues to widen", busyTable(status.busyQueues))] : []),
    card("Shards", shardTable(shards, down)),
  ];
}

function assess(shard, down) {
  const groups = [shard.stream, shard.state].filter(Boolean);
  const replicas = groups.flatMap((group) => group.replicas);
  const leaderless = groups.some((group) => !group.leader);
  const short = replicas.some(
    (replica) => replica.suspect || replica.missingBodies > 0 || down.has(replica.node),
  );
  // In a group with no leader, nobody knows how far a dead node had come.
  const measured = replicas.filter((replica) => !leaderless || !down.has(replica.node));
  const lag = Math.max(0, ...measured.map((replica) => replica.lag));
  const moving = Boolean(shard.joining || shard.leaving);
  const urgency = [lag > NOTABLE_LAG_ENTRIES, moving, short, leaderless].lastIndexOf(true);
  return { ...shard, leaderless, short, lag, moving, urgency };
}

function nodeTable(nodes, roster, shards) {
  const members = new Map(roster.map((member) => [member.id, member]));
  const led = Map.groupBy(
    shards.filter((shard) => shard.stream),
    (shard) => shard.state.leader,
  );
  const rows = nodes
    .toSorted((a, b) => a.up - b.up)
    .map((node) => {
      const { role = "", zone = "", replicas = 0 } = members.get(node.id) ?? {};
      const leads = led.get(node.id)?.length ?? 0;
      return row(
        node.id,
        nodeState(node, role),
        node.endpoint,
        zone || "–",
        count(replicas),
        count(leads),
        disk(node.vitals),
      );
    });
  return table(["Node", "State", "Endpoint", "Zone", "Replicas", "Shards led", "Disk"], rows);
}

function nodeState(node, role) {
  if (!node.up) return h("span", { class: "bad" }, "● Down");
  if (node.vitals.diskFull) return h("span", { class: "bad" }, "● Disk full");
  return role === "draining"
    ? h("span", { class: "warn" }, "● Draining")
    : h("span", { class: "good" }, "● Up");
}

function disk({ diskUsedBytes: used, diskRoomBytes: room }) {
  if (used === undefined) return "–";
  const meter = h("meter", {
    value: used / (used + room || 1),
    high: 0.8,
    optimum: 0,
    "aria-label": "Disk used",
  });
  return [meter, `${bytes(used)} used, ${bytes(room)} free`];
}

function busyTable(queues) {
  const rows = queues.map(({ tenant, name, sendsPerSecond, width, advisedWidth }) =>
    row(`${tenant}/${name}`, count(sendsPerSecond), width, advisedWidth),
  );
  return table(["Queue", "Sends a second", "Width", "Advised width"], rows);
}

function shardTable(shards, down) {
  const rows = shards
    .toSorted((a, b) => b.urgency - a.urgency)
    .slice(0, MAX_SHARD_ROWS)
    .map((shard) =>
      row(
        shard.shard,
        replicaChips(shard.stream, down),
        replicaChips(shard.state, down),
        count(shard.lag),
        move(shard),
      ),
    );
  const more =
    shards.length > rows.length ? ` These are the ${rows.length} most urgent; 'tideq status' lists all.` : "";
  return [
    table(["Shard", "Stream replicas", "State replicas", "Lag, entries", "Move"], rows),
    h("p", { class: "quiet" }, `A filled number is the node that leads.${more}`),
  ];
}

function replicaChips(group, down) {
  if (!group) return "";
  const chips = group.replicas.map(({ node, lag, suspect, missingBodies }) => {
    if (down.has(node)) return h("span", { class: "chip bad" }, `${node} down`);
    if (suspect) return h("span", { class: "chip warn" }, `${node} suspect`);
    if (missingBodies > 0) return h("span", { class: "chip warn" }, `${node} lacks bodies`);
    if (lag > NOTABLE_LAG_ENTRIES) return h("span", { class: "chip warn" }, `${node} behind`);
    return node === group.leader
      ? h("span", { class: "chip leader", title: "Leader" }, node)
      : h("span", { class: "chip" }, node);
  });
  return group.leader ? chips : [...chips, h("span", { class: "bad" }, "No leader")];
}

function move({ joining, leaving }) {
  if (joining) return leaving ? `From node ${leaving} to node ${joining}` : `To node ${joining}`;
  return leaving ? `Leaving node ${leaving}` : "–";
}
