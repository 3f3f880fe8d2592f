// Turns the counters of two readings of the cluster's status into one sample of rates and latency.

const BUCKET = "sendsWithin";

/** Each counter's rise a second, over the nodes that answered both times and did not restart. */
function rises(before, after) {
  const seconds = (after.millis - before.millis) / 1000;
  const earlier = new Map(before.nodes.map((node) => [node.id, node]));
  const sums = {};
  for (const node of after.nodes) {
    const old = earlier.get(node.id);
    if (!old?.up || !node.up || node.cpuMillis < old.cpuMillis) continue;
    for (const [name, value] of Object.entries(node.vitals)) {
      sums[name] = (sums[name] ?? 0) + Math.max(0, value - (old.vitals[name] ?? value)) / seconds;
    }
  }
  return sums;
}

/** Interpolates within a bucket, as Prometheus does. */
function quantileMillis(rates, quantile) {
  if (!rates.sends) return null;
  const wanted = quantile * rates.sends;
  const bounds = Object.keys(rates)
    .filter((name) => name.startsWith(BUCKET))
    .map((name) => Number(name.slice(BUCKET.length)));
  let [low, below] = [0, 0];
  for (const bound of bounds.sort((a, b) => a - b)) {
    const within = rates[BUCKET + bound];
    if (within >= wanted) return low + ((bound - low) * (wanted - below)) / (within - below);
    [low, below] = [bound, within];
  }
  return low;
}

export function sample(before, after) {
  const rates = rises(before, after);
  const { sends = null, receives = null, deletes = null, serverErrors = null } = rates;
  const [p50, p99] = [0.5, 0.99].map((quantile) => quantileMillis(rates, quantile));
  return { millis: after.millis, sends, receives, deletes, serverErrors, p50, p99 };
}
