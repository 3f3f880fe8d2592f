// Charts of a queue's last hours, which its shard keeps.

import { chart } from "./chart.js";
import { h, update } from "./dom.js";
import { age } from "./format.js";
import { live } from "./live.js";

const POLL_MILLIS = 7_000;
const HOURS = [1, 6, 24];
/** A change of leader loses up to a minute, which is not worth a break in the lines. */
const GAP_MILLIS = 90_000;
/** A shorter period's rates are mostly noise. */
const STEADY_MILLIS = 20_000;

const DEPTH = { Visible: "Visible", InFlight: "In flight", Delayed: "Delayed" };
const RATES = { Sent: "Sent", Received: "Received", Deleted: "Deleted" };
const AGE = { OldestAgeSeconds: "Oldest" };
const AGE_AXIS = { label: age, units: [1, 60, 3_600, 86_400] };

/** A point at the end of each sample, with rates for counts, and an empty one in each gap. */
function points(samples) {
  return samples.flatMap((sample, i) => {
    const before = samples[i - 1];
    const followsGap = before && sample.StartTimestamp - before.EndTimestamp > GAP_MILLIS;
    const counted = before && !followsGap && sample.ObservedMillis < STEADY_MILLIS ? [before, sample] : [sample];
    const sum = (key) => counted.reduce((total, each) => total + each[key], 0);
    const point = { ...sample, millis: sample.EndTimestamp };
    for (const key in RATES) point[key] = (sum(key) * 1000) / sum("ObservedMillis");
    if (!followsGap) return [point];
    const nothing = Object.fromEntries(Object.keys(sample).map((key) => [key, null]));
    return [{ ...nothing, millis: sample.StartTimestamp }, point];
  });
}

export function historyCharts(queue, signal) {
  const charts = h("div", { class: "charts" });
  const choices = h("div", { class: "row" });
  let shownHours = 6;
  let all = [];

  function draw() {
    const choice = (hours) =>
      h("button", { "aria-pressed": String(hours === shownHours), onclick: () => show(hours) }, `${hours} h`);
    update(choices, HOURS.map(choice));
    const shown = all.filter(({ millis }) => millis >= all.at(-1).millis - shownHours * 3_600_000);
    const figure = (title, ...rest) => h("figure", {}, h("figcaption", {}, title), chart(shown, ...rest));
    update(charts, figure("Depth", DEPTH), figure("Rates a second", RATES), figure("Age", AGE, AGE_AXIS));
  }

  function show(hours) {
    shownHours = hours;
    draw();
  }

  async function refresh() {
    all = points((await queue.call("GetQueueHistory")).Samples);
    draw();
  }

  const reading = live(signal, POLL_MILLIS, charts, refresh);
  const heading = h("div", { class: "row" }, h("h2", {}, "History"), choices);
  return h("section", { class: "card stack" }, heading, reading.element, charts);
}
