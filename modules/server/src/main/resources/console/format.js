export const count = (value) => Math.round(value).toLocaleString("en");

export function bytes(value) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(value, 1)) / 10), units.length - 1);
  return `${(value / 1024 ** power).toFixed(power > 2 ? 1 : 0)} ${units[power]}`;
}

export function age(seconds) {
  const whole = (unit, per = Infinity) => Math.floor(Math.max(seconds, 0) / unit) % per;
  const pair = (large, small) => (small.startsWith("0") ? large : `${large} ${small}`);
  if (seconds >= 86_400) return pair(`${whole(86_400)}d`, `${whole(3_600, 24)}h`);
  if (seconds >= 3_600) return pair(`${whole(3_600)}h`, `${whole(60, 60)}m`);
  return seconds >= 60 ? pair(`${whole(60)}m`, `${whole(1, 60)}s`) : `${whole(1)}s`;
}

/** In the browser's zone, which it names. */
export const moment = (millis) => new Date(millis).toLocaleString("sv", { timeZoneName: "short" });

export const DEPTH_LABELS = ["Visible", "In flight", "Delayed", "Oldest"];

/** The values for DEPTH_LABELS, from a queue's attributes. */
export function depth(attributes) {
  const counts = ["", "NotVisible", "Delayed"].map((state) =>
    Number(attributes[`ApproximateNumberOfMessages${state}`]),
  );
  const oldest = attributes.ApproximateAgeOfOldestMessage;
  return [
    ...counts.map(count),
    counts.some(Boolean) && oldest ? age(Number(oldest)) : "–",
  ];
}
