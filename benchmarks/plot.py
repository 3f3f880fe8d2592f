"""Plots latency against load as SVG.

usage: plot.py <results.jsonl >plot.svg, with one `tideq bench --json` result a line.
"""

import json
import math
import sys

WIDTH, HEIGHT = 760, 440
LEFT, RIGHT, TOP, BOTTOM = 90, 560, 20, 385
COLOURS = {"sendMillis": "#0072b2", "sendToReceiveMillis": "#d55e00"}
NAMES = {"sendMillis": "send", "sendToReceiveMillis": "send to receive"}
PERCENTILES = [("p999", "p99.9", "2 3"), ("p99", "p99", "none"), ("p50", "p50", "7 4")]


class Axes:
    """A linear axis of messages a second, and a logarithmic one of milliseconds."""

    def __init__(self, runs):
        fastest = max(1, *(run["messagesPerSecond"] for run in runs))
        unit = 10 ** math.floor(math.log10(fastest / 6))
        self.step = next(unit * n for n in (1, 2, 5, 10) if unit * n >= fastest / 6)
        self.steps = math.ceil(fastest / self.step)
        times = [run[kind] for run in runs for kind in NAMES]
        self.low = math.floor(math.log10(min(time["p50"] for time in times)))
        self.high = math.floor(math.log10(max(time["p999"] for time in times))) + 1

    def x(self, rate):
        return round(LEFT + (RIGHT - LEFT) * rate / (self.step * self.steps), 1)

    def y(self, millis):
        height = (math.log10(millis) - self.low) / (self.high - self.low)
        return round(BOTTOM - (BOTTOM - TOP) * height, 1)

    def draw(self):
        for rate in (self.step * n for n in range(self.steps + 1)):
            yield line([(self.x(rate), TOP), (self.x(rate), BOTTOM)], "#ddd")
            yield text(self.x(rate), BOTTOM + 18, f"{rate:,}", "middle")
        for millis in (10**power for power in range(self.low, self.high + 1)):
            yield line([(LEFT, self.y(millis)), (RIGHT, self.y(millis))], "#ddd")
            yield text(LEFT - 8, self.y(millis) + 4, f"{millis:,} ms", "end")
        yield text((LEFT + RIGHT) / 2, BOTTOM + 42, "completed messages/s", "middle")


def line(points, colour, dashes="none"):
    path = " ".join(f"{x},{y}" for x, y in points)
    return (
        f'<polyline points="{path}" fill="none" stroke="{colour}" '
        f'stroke-width="1.5" stroke-dasharray="{dashes}"/>'
    )


def text(x, y, words, anchor="start"):
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}">{words}</text>'


def curves(runs, axes):
    legend_y = TOP + 10
    for kind, colour in COLOURS.items():
        for member, percentile, dashes in PERCENTILES:
            points = [
                (axes.x(run["messagesPerSecond"]), axes.y(run[kind][member]))
                for run in runs
            ]
            yield line(points, colour, dashes)
            for x, y in points:
                yield f'<circle cx="{x}" cy="{y}" r="2.5" fill="{colour}"/>'
            yield line([(RIGHT + 15, legend_y), (RIGHT + 45, legend_y)], colour, dashes)
            yield text(RIGHT + 52, legend_y + 4, f"{NAMES[kind]} {percentile}")
            legend_y += 20


def main():
    runs = sorted(map(json.loads, sys.stdin), key=lambda run: run["offeredPerSecond"])
    if not runs:
        sys.exit(__doc__)
    axes = Axes(runs)
    print(
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" '
        'font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
        *axes.draw(),
        *curves(runs, axes),
        "</svg>",
        sep="\n",
    )


if __name__ == "__main__":
    main()
