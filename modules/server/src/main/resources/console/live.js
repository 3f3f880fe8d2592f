// Keeps a part of the page current, and says so plainly when it is not.

import { h, update } from "./dom.js";
import { age } from "./format.js";

/** Longer than any period of polling and a failover together. */
const OLD_MILLIS = 15_000;

/**
 * Repeats `work`, which draws into `content`, while the tab is in view and until the signal ends it. Slow work is
 * repeated less often. Once it fails, or has not succeeded for a while, the content is marked as old, and
 * `advice` gives what to show beside the reason.
 */
export function live(signal, millis, content, work, advice = () => []) {
  const element = h("p", { role: "alert" });
  let readMillis;
  let failure;
  let started = 0;
  let ended = 0;

  // By the wall clock, since the other stands still while a laptop sleeps.
  function judge() {
    const sinceMillis = Date.now() - readMillis;
    const isOld = readMillis !== undefined && (failure !== undefined || sinceMillis > OLD_MILLIS);
    content.classList.toggle("old", isOld);
    const words = [isOld && `Out of date: this is how things were ${age(sinceMillis / 1000)} ago.`, failure];
    const text = words.filter(Boolean).join(" ");
    update(element, ...(text ? [text, ...advice()] : []));
  }

  async function refresh() {
    const [turn, askedMillis] = [++started, Date.now()];
    const error = await work().then(
      () => undefined,
      (thrown) => thrown.message,
    );
    if (turn < ended) return;
    [ended, failure] = [turn, error];
    if (failure === undefined) readMillis = askedMillis;
    judge();
  }

  async function poll() {
    while (!signal.aborted) {
      const start = performance.now();
      if (!document.hidden) await refresh();
      const restMillis = Math.max(millis, Math.min(2 * (performance.now() - start), OLD_MILLIS / 2));
      await new Promise((resume) => setTimeout(resume, restMillis));
    }
  }

  const timer = setInterval(judge, 1_000);
  signal.addEventListener("abort", () => clearInterval(timer));
  queueMicrotask(poll);
  return { element, refresh };
}
