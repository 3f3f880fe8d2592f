import { h, svg } from "./dom.js";
import { age, count } from "./format.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [560, 156, 76, 10, 132];
const MIN_SPAN_MILLIS = 30_000;

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

function plain(value) {
  if (value >= 1e6) return compact.format(value);
  return value < 10 ? String(Number(value.toPrecision(2))) : count(value);
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 10].find((step) => step * power >= value) * power;
}

/** A legend and a line for each of `series`, which maps a sample's member to its name. Null breaks a line. */
export function chart(samples, series, { label = plain, units = [1] } = {}) {
  const keys = Object.keys(series);
  const highest = Math.max(1, ...samples.flatMap((sample) => keys.map((key) => sample[key] ?? 0)));
  const unit = units.findLast((each) => each <= highest);
  const top = roundUp(highest / unit) * unit;
  const end = samples.at(-1)?.millis ?? 0;
  const span = Math.max(MIN_SPAN_MILLIS, end - (samples[0]?.millis ?? 0));
  const x = (millis) => WIDTH - ((end - millis) / span) * (WIDTH - LEFT);
  const y = (value) => BOTTOM - (value / top) * (BOTTOM - TOP);

  const grid = [0, top / 2, top].flatMap((value) => [
    svg("line", { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    svg("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, label(value)),
  ]);
  const times = [
    svg("text", { x: LEFT, y: HEIGHT - 3 }, `${age(span / 1000)} ago`),
    svg("text", { x: WIDTH, y: HEIGHT - 3, "text-anchor": "end" }, "now"),
  ];
  const lines = keys.flatMap((key, i) => {
    const runs = [[]];
    for (const sample of samples) {
      if (sample[key] === null) runs.push([]);
      else runs.at(-1).push(`${x(sample.millis)},${y(sample[key])}`);
    }
    // The last point stands twice, so that a lone one shows as a dot.
    return runs
      .filter((run) => run.length > 0)
      .map((run) => svg("polyline", { class: `series-${i}`, points: [...run, run.at(-1)].join(" ") }));
  });
  const legend = keys.map((key, i) => {
    const now = samples.at(-1)?.[key] ?? null;
    return h("span", { class: `series-${i}` }, `● ${series[key]} ${now === null ? "–" : label(now)}`);
  });
  const picture = { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, "aria-hidden": "true" };
  return [h("div", { class: "row" }, legend), svg("svg", picture, grid, times, lines)];
}
